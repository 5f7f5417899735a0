# The fabric picture

## Problem
A Clos of 320 switches has over 3,500 cables between them. The picture must show which one is bad, which way, and what is near it, on one screen.

## Options
Both were drawn by the same code, on generated fabrics, in headless Chromium 1,360 pixels wide. The first is what `namedUpTo` in `charts/fabric.js` gives when it is raised.

| | Switches | Lines | Height | Redraw, 3 runs |
|---|---|---|---|---|
| Every name and link | 322 | 3,554 | 1,061 px | 73 to 89 ms |
| | 3,032 | 35,330 | 11,014 px | 622 to 939 ms |
| **Cells in boxes, and only faulty links** | 322 | 2 | 236 px | 23 to 31 ms |
| | 3,032 | 2 | 710 px | 77 to 131 ms |

With every link, the space between two tiers is solid grey at 322 switches. Healthy links in a Clos say nothing: everything is wired to everything.
Under 40 switches they do help someone new to see what a pod is, so small fabrics get them. A force layout was not tried, since it would move switches between visits.

## Choice
- Boxes come from the graph, not from names: take away the top tier, and what falls apart is the clusters, then the pods.
- CSS wraps the cells, and arrows are drawn over wherever they land. There is no layout code, and it works on a phone.
- The list of faults does not wait for the picture. The graph is 2 MB of JSON at 4,000 servers and 19 MB at 39,000, so it is fetched once a minute.
  Each second the page asks for an overview, which was under 1 kB at both sizes with one fault open. The full status would have been 0.4 and 3.5 MB.
  An alert's link showed the port in 109 to 151 ms at both sizes.

## What looking at it changed
- Labels were first placed only level with their arrow. Beside a shallow arrow there is no such place, and half of them shrank to a number.
- Filled cells at both ends swallowed the arrowhead, which is the one thing that gives the direction. Named cells are now outlined.
- With twelve findings at once, labels hid each other and one shortlist of 108 links hid everything. Now four are spelled out, the rest carry
  the list's numbers, and long shortlists stay on their own page.
- On a real lab run the headline was green 10 s after a 2 s fault, which is before the person it paged would get there.
  Closed faults now stay in the list and the picture for an hour, or until someone acknowledges them.
