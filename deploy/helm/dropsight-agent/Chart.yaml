apiVersion: v2
name: dropsight-agent
description: dropsight's agent on every node, on the node's own network
type: application
version: 0.1.0
