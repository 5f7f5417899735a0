# CI takes its cores from one pool

CI took 43 minutes on 32 cores. It had three fixed lanes, and the random and virtual labs waited for the slowest.

| option | why, or why not |
|---|---|
| More lanes, better balanced | They go stale with every new test |
| One scheduler that starts each lab as a job | The budgets of expected failures are counted within one test process, so the labs of a stage must stay in one |
| **Every stage leases cores from one locked file** | A core is a byte's lock, which the kernel frees when its holder dies. Stages stay as they were |

A lab that needs several cores holds a further lock while it gathers them, or two such labs could each hold half and wait for ever.
A request for one core never queues for that lock, so virtual runs fill only what real labs leave.

Gathering wastes cores. In a trial, a request for ten particular cores held eight of them idle for five minutes, and blocked every other request meanwhile.
So all requests in CI may use any core, and the large ones start first.
