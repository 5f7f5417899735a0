# A dead cable's finding closed just after a resume

Found by an independent test of the clients, on real agents.

## How it showed
A server's cable lost all that the server sent. After about one `pause` and `resume` in three, its finding closed as `under_traffic`, lost its acknowledgement, and paged again.

## Cause
A total loss shows as unanswered visits, up to 4.5 s late, and those just before a pause are never reported. The vigil counted that time as watched without harm.
So it needed only a second more after the resume, which was over before the first new visit was reported.

## Fix
The vigil on a total loss starts again whenever its place is not watched.

## Test
`TestATotalLossIsOverOnlyAfterAnUnbrokenWatch`.

## Cost
Such a finding closes only after 5 s of watching without a break. One that is repaired just before a pause stays open until about 9 s after the resume.
