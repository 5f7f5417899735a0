# A row or header that was commented out still counted

**Found** by an independent test with files as people write them, in three ways.

| how it showed | cause | fix |
|---|---|---|
| `# r1,web3,host,...` was loaded | If the first column is not dropsight's, a full row may start with a ticket such as `#7` | `#`, a space and anything but a digit is a comment |
| An old header behind `#` was taken for the header | Some programs write their only header so | It counts only if no other comes before the first row |
| Two ditto marks in a column of notes dropped a host | To CSV they quote one cell with a line break | A cell whose opening quote stands alone, and that goes on through a whole row's separators is refused, with its line |

**Tests.** `comments_test.go` in `topology`.

**Cost.** A note that begins with a line break and quotes a whole row is refused. At first any note with a line of many commas was, such as a list of VLANs. `# 7,web3,...` is still a row, since nothing tells a rack's number from a ticket's.
