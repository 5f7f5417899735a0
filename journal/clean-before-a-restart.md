# `between` called an agent's last seconds clean

Found by the random runs, where 12 of 1,246 pairs with an agent down were `clean`, and then by a scenario written to explain those.

## How it showed
A link lost 0.03% for 2 s. Its host's agent was then killed, and was back in 0.1 s. The `harm` finding was withdrawn, and `between` said that such a loss "would have shown".

## Cause
An agent vouches for a time once it has warned of its harm. The report follows about 2 s later, and never if the run ends first. The collector also took a break of under 1 s between two runs for a blink.

The first guess was that a stopped agent passed for watched. It does not: in both random runs it went on probing for 3 to 4.5 s after SIGTERM, to finish its verdicts, while the lab counted it as down.
But what it began to judge in that time was lost as above.

## Fix
A break between two runs is never a blink. Every break, other than a pause, begins 3 s before the last time that was vouched for, and no time is judged until that could have been recorded.

## Test
`TestTheLastSecondsOfAnAgentsRunAreNotWatched` and `TestTheLastSecondsOfADeadAgentAreNeverClean`. Runs 229 and 303 of `--pairs 200 random --seed 6656500` now pass.

## Cost
Each restart leaves its host's pairs `unknown` for about 4 s. With heartbeats over 6 s apart, a moment is judged 3 s later than before.
