# Saying that a service is ready, without stopping one that is only cut off

## Problem

Both units were `Type=exec`, so `systemctl restart` returned at once. A rolling restart could have two collectors down, and agents with another fleet's credentials could be rolled onto every server.
These choices were reasoned from systemd's and Kubernetes' rules, not measured. `deploy/vmtest` tries the agent's under a real systemd.

## The agent

systemd has one answer to a start that does not finish: it kills the process. But an agent that reboots while cut off must go on probing from its cached orders.

| option | trouble |
|---|---|
| Ready once it probes | It probes from cached orders with wrong credentials too |
| Ready only once the collectors accept it | A cut-off agent is killed every 45 s. With no time limit, boot never finishes |
| Ready unless the collectors refuse it | A wrong address or port is no refusal |
| Ready once accepted, or after 10 s if this program, these collectors and this certificate were accepted before (chosen) | An agent upgraded while cut off restarts until it is back in touch |

Kubernetes kills nothing for readiness, so the pod gets the strict answer. It stays ready through a later outage of the collectors: a DaemonSet replaces unready pods all at once.

The check is a lock on a file. I began with a Unix socket in the data directory, which could also show a hang, but its path is limited to 108 bytes and it breaks tools that copy the directory.
A port would be one more to open on the host's network. A file that merely exists outlives a crash.

## The collector

It is ready when it follows a leader, has applied what was committed before it started, and votes. It has no time limit, since a restart throws away a snapshot in transit.
That rule alone would hang the first `systemctl enable --now` of a new group, so a node with no data and no leader counts as started after 5 s.

## The DaemonSet after the package

The package's directory belongs to its own user, and the pod is root without `CAP_DAC_OVERRIDE`. Another directory would strand unsent reports. That capability in the agent
would leave files of root's in a directory that systemd sees no reason to hand back. An init container changes the owner, under the agent's own lock.
