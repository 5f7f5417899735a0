# Run by `make release`, from the repository's root.
name: dropsight
arch: ${ARCH}
version: ${VERSION}
version_schema: none
section: net
priority: optional
maintainer: The dropsight authors <dropsight@localhost>
license: Apache-2.0
description: |
  find the switch port that silently drops or corrupts packets
  The replicated collector, which names the faulty port with its direction,
  five-tuples and onset, and the command line. Servers need dropsight-agent.
suggests: [dropsight-agent, nftables]
contents:
  - {src: bin/package/dropsight, dst: /usr/bin/dropsight}
  - {src: deploy/systemd/dropsight-collector.service, dst: /lib/systemd/system/}
  - {src: deploy/systemd/dropsight-collector.sysusers, dst: /usr/lib/sysusers.d/dropsight-collector.conf}
  - {src: deploy/systemd/collector.env, dst: /etc/dropsight/collector.env, type: config|noreplace}
  - {src: bin/package/completion.bash, dst: /usr/share/bash-completion/completions/dropsight}
  - {src: bin/package/completion.zsh, dst: /usr/share/zsh/vendor-completions/_dropsight}
  - {src: bin/package/completion.fish, dst: /usr/share/fish/vendor_completions.d/dropsight.fish}
  - {src: LICENSE, dst: /usr/share/doc/dropsight/copyright}
  - {src: bin/package/doc, dst: /usr/share/doc/dropsight, type: tree}
umask: 0o022
scripts:
  postinstall: deploy/package/dropsight/postinst
  preremove: deploy/package/dropsight/prerm
  postremove: deploy/package/postrm
overrides:
  rpm:
    scripts:
      postinstall: deploy/package/rpm/collector.post
      preremove: deploy/package/rpm/collector.preun
