# Run by `make release`, from the repository's root.
name: dropsight-agent
arch: ${ARCH}
version: ${VERSION}
version_schema: none
section: net
priority: optional
maintainer: The dropsight authors <dropsight@localhost>
license: Apache-2.0
description: |
  dropsight's agent, for every server
  It probes the other servers, and reports what goes missing to the collectors.
depends: [nftables]
contents:
  - {src: bin/package/dropsight-agent, dst: /usr/bin/dropsight-agent}
  - {src: deploy/systemd/dropsight-agent.service, dst: /lib/systemd/system/}
  - {src: deploy/systemd/dropsight-notrack.service, dst: /lib/systemd/system/}
  - {src: deploy/systemd/dropsight-agent.sysusers, dst: /usr/lib/sysusers.d/dropsight-agent.conf}
  - {src: deploy/systemd/agent.env, dst: /etc/dropsight/agent.env, type: config|noreplace}
  - {src: deploy/notrack.nft, dst: /etc/dropsight/notrack.nft, type: config|noreplace}
  - {src: deploy/notrack.sh, dst: /usr/lib/dropsight/notrack.sh}
  - {src: LICENSE, dst: /usr/share/doc/dropsight-agent/copyright}
  - {src: bin/package/doc, dst: /usr/share/doc/dropsight-agent, type: tree}
umask: 0o022
scripts:
  postinstall: deploy/package/dropsight-agent/postinst
  preremove: deploy/package/dropsight-agent/prerm
  postremove: deploy/package/postrm
overrides:
  deb:
    replaces: [dropsight] # whose 0.1.0 held the units and settings. In an RPM this would remove it.
  rpm:
    scripts:
      postinstall: deploy/package/rpm/agent.post
      preremove: deploy/package/rpm/agent.preun
