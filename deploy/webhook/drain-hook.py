#!/usr/bin/env python3
"""A webhook for dropsight that drains a faulty link when that is safe. docs/alerts.md gives its rules.

It never undrains. Once a link is back in service, delete its file from the --state folder.
"""
import argparse, base64, hmac, http.client, http.server, json, os, pathlib, ssl, subprocess, threading, time, urllib.parse

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--listen", default="127.0.0.1:9110")
parser.add_argument("--collectors", required=True, help="HOST:PORT,...")
parser.add_argument("--credentials", required=True, help="viewer.pem")
parser.add_argument("--state", required=True, type=pathlib.Path, help="a folder with a file for each drained cable")
parser.add_argument("--most", type=int, default=2, help="cables drained at one time")
parser.add_argument("command", help="a program that drains the cable at DEVICE PORT; it is run again if it fails")
args = parser.parse_args()
authorization = b"Basic " + base64.b64encode(b"dropsight:" + os.environ["DRAIN_PASSWORD"].encode())
tls = ssl.create_default_context(cafile=args.credentials)
tls.load_cert_chain(args.credentials)
HOLD, PATIENCE = 7, 60  # seconds to wait for traces: within one request, and in all
COMMAND = 60  # seconds that a drain may take, in which the collectors let no other count on its cable
STALE = 15  # seconds, which is more than dropsight leaves between two tries
deciding = threading.Lock()  # so that two drains never race
asked = {}  # by finding: when the hook began to wait for traces, and when it last looked


class NotYet(OSError):
    """The hook cannot tell now. dropsight sends the event again."""


class Later(Exception):
    """The fault has stopped or is not confirmed. No event may come when that changes, so the hook looks again by itself."""


def get(path):
    """Returns what the collectors say now, or None if they know of no such thing."""
    for address in args.collectors.split(","):
        connection = http.client.HTTPConnection(address, timeout=2)
        try:
            connection.connect()
            connection.sock = tls.wrap_socket(connection.sock, server_hostname="dropsight")
            connection.request("GET", path)
            reply = connection.getresponse()
            if reply.status == 200:
                return json.load(reply)
            if reply.status in (404, 409):
                return None
        except (OSError, http.client.HTTPException) as error:
            print(address, error, flush=True)
        finally:
            connection.close()
    raise NotYet("no collector answers")


def record(link):
    """Returns the file of a cable, which is the same for both of its directions."""
    device, port = min((link["from_device"], link["from_port"]), (link["to_device"], link["to_port"]))
    return args.state / urllib.parse.quote(f"{device}:{port}", safe=":")


def reminder(finding):
    """Returns the file that marks a finding to look at again, until its alert resolves."""
    return args.state / (".closed-" + urllib.parse.quote(finding["id"], safe=""))


def drained():
    return set(args.state.iterdir()) - set(args.state.glob(".closed-*"))


def faulty_link(finding):
    """Returns the link that a finding calls to be drained while it is open, or None. A shortlist, a whole switch and unlocated loss have none."""
    if (finding and finding.get("severity", "critical") == "critical" and finding["state"] != "withdrawn"
            and finding["kind"] in ("loss", "corruption") and not finding.get("acknowledged")):
        return finding.get("link")


def silenced(link):
    ends = {(link[end + "_device"].lower(), port) for end in ("from", "to") for port in ("", link[end + "_port"].lower())}
    return any((s["device"].lower(), s.get("port", "").lower()) in ends for s in get("/v1/silences") or [])


def objection(link, since):
    """Returns why the link must stay in service, or None. It counts on no cable that traces have not crossed both ways since then."""
    others = drained() - {record(link)}
    if len(others) >= args.most:
        return f"{args.most} cables are drained already"
    waited = time.monotonic() - since
    impact = get("/v1/impact?" + urllib.parse.urlencode({
        "device": link["from_device"], "port": link["from_port"], "within": f"{waited:.3f}s", "reserve": f"{COMMAND}s",
        "without": ",".join(urllib.parse.unquote(path.name) for path in others if ":" in path.name)}))
    if not impact:
        return "the topology does not have it, or the collectors are older than this hook"
    drain = impact["drain"]
    if link not in impact["links"]:
        return "the topology has another cable at its port"
    if any(cables.get("host") for cables in drain["left"]):
        return "it does not join two switches"
    if drain.get("pending") and waited < PATIENCE:
        raise NotYet(f"not draining {record(link).name} yet, because {drain['summary']}")
    return None if drain["safety"] == "safe" else drain["summary"]


def decide(event):
    """Goes by the finding, the silences and the fabric as they are now, since the event may be old."""
    name, now = event["finding"]["id"], time.monotonic()
    since, looked = asked.pop(name, (now, now))
    since = since if now - looked < STALE else now  # what traces showed before a long wait is no longer known
    finding = get("/v1/findings/" + urllib.parse.quote(name, safe=""))
    link = faulty_link(finding)
    if link and finding["state"] == "closed":
        raise Later("it has ended, unless it opens again")
    if not link or silenced(link):
        return print("not draining for", event["url"], "because it has ended, changed or gone quiet", flush=True)
    if not finding.get("confirmed"):
        raise Later("its place is not confirmed yet")
    path = record(link)
    if path.exists() and path.read_text().startswith("drained"):
        return
    try:
        if why := objection(link, since):
            return print("not draining", path.name, "because", why, flush=True)
    except NotYet:
        asked[name] = since, now
        raise
    path.write_text(f"draining for {event['url']}\n")  # it counts even if the command fails half way
    subprocess.run([args.command, link["from_device"], link["from_port"]], check=True, timeout=COMMAND)
    path.write_text(f"drained for {event['url']}\n")


def decide_or_remember(event):
    path = reminder(event["finding"])
    try:
        decide(event)
        path.unlink(missing_ok=True)
    except Later as why:
        if not path.exists():
            print("not draining for", event["url"], "because", why, flush=True)
            path.write_text(event["url"])


def watch_reminders():
    while True:
        time.sleep(2)
        for path in list(args.state.glob(".closed-*")):
            with deciding:
                try:
                    if path.exists():
                        name = urllib.parse.unquote(path.name.partition("-")[2])
                        decide_or_remember({"finding": {"id": name}, "url": path.read_text()})
                except (OSError, ValueError, subprocess.SubprocessError) as error:
                    print(error, flush=True)


def handle(event):
    if event["event"] == "resolved" and reminder(event["finding"]).exists():
        with deciding:
            reminder(event["finding"]).unlink(missing_ok=True)
    if event["event"] not in ("firing", "updated") or event.get("quiet") or not faulty_link(event["finding"]):
        return
    end = time.monotonic() + HOLD
    while deciding.acquire(timeout=max(0, end - time.monotonic())):
        try:
            return decide_or_remember(event)
        except NotYet:
            if time.monotonic() > end:
                raise
        finally:
            deciding.release()
        time.sleep(0.5)
    raise NotYet("another cable is being drained")


class Hook(http.server.BaseHTTPRequestHandler):
    timeout = 10

    def do_POST(self):
        status = 401
        if hmac.compare_digest(self.headers.get("Authorization", "").encode(), authorization):
            try:
                handle(json.loads(self.rfile.read(int(self.headers["Content-Length"]))))
                status = 204
            except (OSError, subprocess.SubprocessError) as error:
                print(error, flush=True)
                status = 503  # dropsight sends the event again
        self.send_response(status)
        self.end_headers()


args.state.mkdir(exist_ok=True)
threading.Thread(target=watch_reminders, daemon=True).start()
host, port = args.listen.rsplit(":", 1)
http.server.ThreadingHTTPServer((host, int(port)), Hook).serve_forever()
