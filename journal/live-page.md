# Keeping the page live without getting in the reader's way

## The problem
The page polls every second. Each part was redrawn whole when its data changed, and an open finding's counts change all the time.
So an engineer who selected a five-tuple to copy lost the selection within a second or two. The first fix had been to give each part
only the fields that it shows, and to put the focus back by counting links. That broke whenever a part had one changing number in it.

## Options
| option | result |
|---|---|
| Smaller parts, each with fewer fields | What we had. A table of faults is one part, and its loss rates change |
| Skip updates while anything is selected | Not built. A forgotten selection would freeze a page that people trust to be live |
| A library with a virtual DOM | Not built. The page has no build step and loads nothing from elsewhere |
| Draw anew, then patch the old nodes to match | Chosen: `patch.js`, 45 lines |

Rows carry their finding's id, so a new row above does not shift the others' contents. The DOM clears a selection when its node is moved,
so when the order changes, the other rows move around the one in use. A canvas and the fabric picture hold closures over their own nodes, and are
still replaced whole. Handlers had to become properties that read `currentTarget`, since the node that a closure saw is thrown away.
`TestUpdatesKeepSelectionFocusAndScroll` changes, removes and reorders rows under a selection.

## Green over unacknowledged faults
The overview read the ten latest closed findings of each kind, and the browser picked the unacknowledged ones from those. Acknowledge the ten,
and the page was green over the eleventh. A limit belongs after the filter, and a count before the limit: the leader now reads the whole
last hour, counts, and lists the newest 200. With 365,000 findings saved, an overview takes 44 ms.

## Rates at 40,000 hosts
Rates are now measured, so they must be fresh, but they came in `/v1/fabric` with every port. That takes 0.8 s to fetch and draw at 39,900 hosts,
against 0.16 s at 3,990. The page now reads the fabric every five minutes for its shape, and `/v1/coverage` every 5 s for counts and the 500 thinnest ports.
The coverage view opens in 0.37 s at 39,900 hosts.

## Searching history
The index holds hashes of device names, which serve `device:port` but not part of a name. Matching the text against the topology's names would
use the index, but miss retired devices, and the history of a replaced switch is just what people look for. An index of names would change the store's format.
So a search reads the findings, newest first, and decodes only the head of those that hold the text. With 365,000 findings, a page of matches takes 16 ms,
and a search that matches little or nothing takes 1.4 s. The page repeats such a search only every 30 s.
