# How a browser gets to the page

## Problem
The collector has one port, and it demands a client certificate. A browser takes one only as a PKCS#12 import, and would also have to
trust the fleet's authority, for a server certificate that names no real host. Nobody does that at 3 a.m. The page can also silence
a switch, so "it is only a dashboard" is no excuse for leaving it open.

## Options
| | For | Against |
|---|---|---|
| Client certificate in the browser | Nothing new to secure | The import above. The browser then shows it on any site's behalf |
| A password or token on the collector's port | Works from anywhere | The port would have to finish handshakes with strangers, and keep a second kind of secret with its own rotation. The certificate warning stays |
| A loopback gateway with a cookie | The usual shape | See below |
| **A loopback gateway with a token in a header** | No ambient authority at all | Each person runs a command |

The first two were ruled out on paper. The cookie was tried in Debian's Chromium: one server on 127.0.0.1 set an `HttpOnly; SameSite=Strict` cookie, and a second
server on another port of 127.0.0.1 received it with the next request. Cookies ignore ports, so every development server on the laptop, and on a bastion
every other user's, would be handed an operator's session. A value in `localStorage` was not visible to the second server's page.

## Choice
`dropsight ui` holds the credentials and prints a URL whose fragment is a random token. The page moves it to `localStorage` and sends it as a header.
- No CSRF: the browser adds the header for nobody, and another origin cannot set it without a preflight, which fails.
- DNS rebinding gets another origin's storage, hence no token. The gateway refuses a `Host` that is not loopback anyway.
- `sessionStorage` would be tidier, but an alert's link opens a new tab, which would not have it. That is also why the port is fixed, and why links default to it.
- The gateway forwards seven routes. A leaked token cannot fetch a backup or load a topology.

The collector still serves the page to certificates, for a team that has a sign-in proxy. There the authority is ambient, so cross-origin writes are refused.

## Left open
The token changes when `ui` restarts, so a link opened before the new address shows "not signed in" until that address has been opened in another tab.
