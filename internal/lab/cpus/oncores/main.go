// Oncores waits for some cores of the pool that DROPSIGHT_CPU_POOL names, and runs a command on them.
package main

import (
	"flag"
	"log"
	"os"
	"os/exec"

	"dropsight/internal/lab/cpus"
)

func main() {
	n := flag.Int("n", 1, "how many cores")
	flag.Parse()
	if flag.NArg() == 0 || *n < 1 {
		log.Fatal("usage: oncores [-n CORES] COMMAND [ARGUMENT...]")
	}
	if err := run(*n, flag.Args()); err != nil {
		log.Fatal(err)
	}
}

func run(cores int, command []string) error {
	pool, err := cpus.NewPool()
	if err != nil {
		return err
	}
	lease, err := pool.Take(cores)
	if err != nil {
		return err
	}
	defer lease.Release()
	cmd := exec.Command(command[0], command[1:]...)
	cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
	return lease.Run(cmd)
}
