# Wrong answers to parts

**Found by** an independent test of the collectors.

| Bug | Cause | Fix | Test |
|---|---|---|---|
| A saved last part got 503 | A slow follower could not read the receipt | It answers 500 | `TestALastPartWhoseFateIsUnknownGets500` |
| A reused id got 204 and saved nothing | Any receipt made a part a repeat | A part with new ids revokes it | `TestAReusedUploadIDSavesItsNewReports` |
| A resent part expired early | Its first copy dated it | Each part has its latest date | `TestAnUploadThatStartsAgainAsItsPartsExpireIsSaved` |
| Backlogs evicted each other | Nothing bounded how many began | First parts get 429 | `TestBacklogsWaitAtTheirFirstPartWhileOthersWouldFillTheStaging` |

Refusing by staged bytes was dropped on paper: abandoned parts would block all for an hour. **Cost.** Every last part waits for its node to catch up.

**What a later fix broke.** Uploads' ids were kept apart by the host that their caller held. An independent test showed that a saved upload's repeated last part then got 409, if the agent's first heartbeat came in between.
A holder's ids now go by its secret, which a change of hosts leaves alone, and an upload that has begun keeps its id: `TestAnUploadInPartsOutlastsItsCallersFirstClaim`.
