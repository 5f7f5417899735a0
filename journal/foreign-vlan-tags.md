# Frames of a foreign VLAN counted as delivered

**Found by** an independent test of the agent. A port tagged 20% of a host's frames wrongly. An application lost them, and all was `clean`.

**Cause.** The ring sits before the kernel looks for the VLAN's device, and its filter did not look at the tag.

**Fix.** The filter rejects a tag that none of the host's devices has, so those probes are lost on the link.

**Test.** `TestAFrameOfAnotherVLANDoesNotArrive`.

**Cost.** A host with a VLAN-aware bridge, an ingress filter or over 128 VLANs takes any tag, as before. It may take tags off, and a wrong guess there would page a healthy cable.

**A review of the fix** pointed out that the tag of a VLAN on another of the host's NICs still passed. Each port now takes only the tags of the VLANs that lie on it, and the same test has such a tag. A host with hundreds of ports and tags gets that check for its first ports only, since the filter's size is limited.
