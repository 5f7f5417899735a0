# Wrong answers to parts

**Found by** an independent test of the collectors.

| Bug | Cause | Fix | Test |
|---|---|---|---|
| A saved last part got 503 | A slow follower could not read the receipt | It answers 500 | `TestALastPartWhoseFateIsUnknownGets500` |
| A reused id got 204 and saved nothing | Any receipt made a part a repeat | A part with new ids revokes it | `TestAReusedUploadIDSavesItsNewReports` |
| A resent part expired early | Its first copy dated it | Each part has its latest date | `TestAnUploadThatStartsAgainAsItsPartsExpireIsSaved` |
| Backlogs evicted each other | Nothing bounded how many began | First parts get 429 | `TestBacklogsWaitAtTheirFirstPartWhileOthersWouldFillTheStaging` |

Refusing by staged bytes was dropped on paper: abandoned parts would block all for an hour. **Cost.** Every last part waits for its node to catch up.
