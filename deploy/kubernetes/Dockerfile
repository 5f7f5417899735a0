# From the repository's root, after `make release`:
#   docker build -f deploy/kubernetes/Dockerfile -t REGISTRY/dropsight-agent:VERSION .
FROM debian:stable-slim
ARG TARGETARCH
RUN apt-get update && apt-get install -y --no-install-recommends nftables && rm -rf /var/lib/apt/lists/*
COPY dist/dropsight-agent-linux-${TARGETARCH} /usr/bin/dropsight-agent
COPY deploy/notrack.nft /etc/dropsight/notrack.nft
COPY deploy/notrack.sh /usr/lib/dropsight/notrack.sh
ENTRYPOINT ["/usr/bin/dropsight-agent"]
