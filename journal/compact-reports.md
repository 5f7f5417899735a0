# Compact reports, and a faster codec

**Problem.** A report was saved as the CBOR in which it came. With two traced losses that is 678 bytes and 38 of framing, and most of it is the names of fields.
A lived-in fleet of 4,000 makes 7,000 reports a second, so it filled the default 4 GiB in about a quarter of an hour. Every node writes each byte twice, to the log and to the store.

**Options.**

| option | result |
|---|---|
| Compress each chunk | Not built. Every node would compress inside `Apply`, whose result must be the same to the byte under every version. A small fleet has one report in a chunk, and gains nothing |
| Replace the CBOR's keys by numbers | Not built. By counting, a hit would still take about 120 bytes |
| Agents send a compact form | Not built. Old agents and the documented routes would still need the other |
| **The node that takes a report writes it in a compact form** | Chosen |

That node has decoded the report anyway. A struct becomes a mask of the fields that are set, and then their values. Moments are differences, and an address that has come before is its place in a list.
The lists of fields in `store/compact.go` are the format. A report with a field that they lack, or that this version does not know, stays CBOR, so nothing that an agent sends is dropped.
Parts of a backlog stay CBOR too, since an upload's limits go by their bytes. Ids are in the framing as before, so repeats are found as before.

**Measured** on that report, with `go test ./internal/codec -bench .`, on a busy machine:

| | bytes | to write | to read |
|---|---|---|---|
| CBOR, by the library | 678 | 3.6 µs | 7.6 µs |
| CBOR, by package `codec` | 678 | 2.1 µs | 3.8 µs |
| Compact, with its id and agent | 256 | 1.6 µs | 2.5 µs |

A hit takes about 65 bytes, against a floor of 16 to 40. The rest of the way needs a state that is shared between reports, and a finding pins single reports.

**The codec.** Both forms work from a layout that is drawn once for each struct type. The CBOR reader takes only the plain case, and checks the collectors' limits as it goes, so the second walk over each message is gone.
Anything else goes to the library, which also words the error. Tests compare the two on drawn and on damaged messages. The bytes on the wire are the same, and so is a virtual run, to the byte.

**A wrong guess.** The codec was written before the profile, in the hope of a factor of five. The library is quicker than that assumed, and the factor is two.
Decoding was 24 µs of the 63 that a heartbeat cost the leader of 1,000 hosts. Afterwards it was about 11 µs under 16,000 hosts, on another machine. It stays because the compact form needs the layout, and needs to know that every field was understood.

`lab history --nodes 3 --faults 110 --seed 1` held every promise with both changes.
