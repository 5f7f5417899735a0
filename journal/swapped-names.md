# A pause stayed with a name that went to another machine

**Found** by an independent test of the collectors. One load renumbered a rack, so that `h00` became `h01`, and `h01` became `h02`. The pause of `h01` then belonged to its neighbour.

**Cause.** A host counted as [renamed](renamed-hosts.md) only if its name left the topology. And an agent gives its addresses only until it has a name, so both went on under their old names, with each other's orders.

**Fix.**
- A host that keeps its address and its cable is renamed whatever becomes of its name. So is a ToR that keeps its hosts and an address.
- Pauses, presence and former names move all at once, so that names can be swapped.
- The settings say when a name was last reassigned. An agent that has not claimed it since gets 404, on which agents of every version give their addresses.
- A revocation goes to the new name. Under the old one it still covers certificates, since the revoked machine has those, but no longer `agent.pem`.
- A report under the old name is saved under the name that its agent has now.

**Tests.** `TestAPauseFollowsAHostWhoseNameGoesToAnother`, `TestARevocationFollowsAHostWhoseNameGoesToAnother`, `TestHostsWhoseNamesWentToOthersDeliverTheirOldReports`.

**Cost.** An agent under a reassigned name sends one more heartbeat after each start. A spare that takes a departed host's name gets that host's pause, as before, but not its revocation.

**What the fix broke.** A test of it found each swapped host labelled `restarted`, since its name came with another run. The runs on record now move with the names,
and a locator hears each agent under the name that its own topology has (`TestHostsThatSwapNamesAreNotLabelledRestarted`).

A review found three more.
- ToRs that share an anycast address were taken for each other, which moved a rack's pause. Only an address that one device has now counts (`TestToRsThatShareAnAddressAreNotTakenForEachOther`).
- Undoing a load that gave a departed host's name to a spare lifted that host's revocation and pause. Both now wait for it (`TestALoadThatIsUndoneLiftsNoPauseOrRevocation`).
- The heir of a revoked name could not report once it had left and returned, since the moment of the reassignment was forgotten (`TestTheHeirOfARevokedNameReportsAfterItHasLeftAndReturned`).

Revoking a host also missed [its file for a former name](swapped-files.md).

**Wrong turn.** Moving only the pause passed the first test, which asked under the new name. No running agent would have learnt that name.
