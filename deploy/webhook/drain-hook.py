#!/usr/bin/env python3
"""A webhook for dropsight that drains a faulty link when that is safe. docs/alerts.md gives its rules.

It never undrains. Once a link is back in service, delete its file from the --state folder.
"""
import argparse, base64, hmac, http.client, http.server, json, os, pathlib, ssl, subprocess, urllib.parse

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--listen", default="127.0.0.1:9110")
parser.add_argument("--collectors", required=True, help="HOST:PORT,...")
parser.add_argument("--credentials", required=True, help="viewer.pem")
parser.add_argument("--state", required=True, type=pathlib.Path, help="a folder with a file for each drained cable")
parser.add_argument("--most", type=int, default=2, help="cables drained at one time")
parser.add_argument("command", help="a program that drains the cable at DEVICE PORT, and that may be run twice")
args = parser.parse_args()
authorization = b"Basic " + base64.b64encode(b"dropsight:" + os.environ["DRAIN_PASSWORD"].encode())
tls = ssl.create_default_context(cafile=args.credentials)
tls.load_cert_chain(args.credentials)


def fabric():
    for address in args.collectors.split(","):
        connection = http.client.HTTPConnection(address, timeout=2)
        try:
            connection.connect()
            connection.sock = tls.wrap_socket(connection.sock, server_hostname="dropsight")
            connection.request("GET", "/v1/fabric")
            reply = connection.getresponse()
            if reply.status == 200:
                return json.load(reply)
        except OSError as error:
            print(address, error, flush=True)
        finally:
            connection.close()
    raise OSError("no collector answers")


def record(link):
    """Returns the file of a cable, which is the same for both of its directions."""
    device, port = min((link["from_device"], link["from_port"]), (link["to_device"], link["to_port"]))
    return args.state / urllib.parse.quote(f"{device}:{port}", safe=":")


def objection(link):
    """Returns why the link must stay in service, or None."""
    if len(list(args.state.iterdir())) >= args.most:
        return f"{args.most} cables are drained already"
    now = fabric()
    tier = {device["name"]: device["tier"] for device in now["devices"]}
    ends = link["from_device"], link["to_device"]
    if not all(tier.get(end) for end in ends):
        return "it does not join two switches"
    for near, far in ends, ends[::-1]:
        group = [p for p in now["ports"] if p["from_device"] == near and tier[p["to_device"]] == tier[far]]
        left = [p for p in group if not p.get("unwatched") and record(p) != record(link) and not record(p).exists()]
        if len(left) < max(2, 0.75 * len(group)):
            return f"{near} would keep only {len(left)} of {len(group)} links"


def handle(event):
    finding = event["finding"]
    link = finding.get("link")  # absent for a shortlist, a whole switch and unlocated loss
    if not (link and event["event"] in ("firing", "updated") and finding.get("severity", event["severity"]) == "critical"
            and finding["state"] == "open" and finding["kind"] in ("loss", "corruption") and not event.get("quiet")):
        return
    path = record(link)
    if path.exists() and path.read_text().startswith("drained"):
        return
    if not path.exists() and (why := objection(link)):
        return print("not draining", path.name, "because", why, flush=True)
    path.write_text(f"draining for {event['url']}\n")  # it counts even if the command fails half way
    subprocess.run([args.command, link["from_device"], link["from_port"]], check=True, timeout=60)
    path.write_text(f"drained for {event['url']}\n")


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
host, port = args.listen.rsplit(":", 1)
http.server.HTTPServer((host, int(port)), Hook).serve_forever()  # one event at a time, so two drains never race
