# From the repository's root, after `make release`:
#   docker build -f deploy/kubernetes/Dockerfile -t REGISTRY/dropsight:VERSION .
FROM debian:stable-slim
ARG TARGETARCH
RUN apt-get update && apt-get install -y --no-install-recommends nftables && rm -rf /var/lib/apt/lists/*
COPY dist/dropsight-linux-${TARGETARCH} /usr/bin/dropsight
COPY deploy/notrack.nft /etc/dropsight/notrack.nft
ENTRYPOINT ["/usr/bin/dropsight"]
