# One agent on every node, on the node's own network. Set the image and the collectors, then:
#   kubectl apply -f daemonset.yaml
#   kubectl -n dropsight create secret generic dropsight-agent --from-file=agent.pem
apiVersion: v1
kind: Namespace
metadata:
  name: dropsight
  labels:
    pod-security.kubernetes.io/enforce: privileged # for hostNetwork, hostPath and NET_RAW
---
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: dropsight-agent
  namespace: dropsight
spec:
  selector:
    matchLabels: {app.kubernetes.io/name: dropsight-agent}
  updateStrategy:
    rollingUpdate: {maxUnavailable: 5%, maxSurge: 0} # two agents cannot share a node
  template:
    metadata:
      labels: {app.kubernetes.io/name: dropsight-agent}
    spec:
      hostNetwork: true
      dnsPolicy: Default # the node's resolver: the agent must not depend on the cluster's network
      automountServiceAccountToken: false
      enableServiceLinks: false # a Service named dropsight would set DROPSIGHT_ variables
      nodeSelector: {kubernetes.io/os: linux}
      tolerations: [{operator: Exists}]
      securityContext:
        runAsUser: 0 # Kubernetes grants capabilities to no other user
        seccompProfile: {type: RuntimeDefault}
      initContainers:
        - name: take-over # the package leaves its unsent reports under its own user. The lock fails while its agent runs.
          image: &image registry.example.com/dropsight-agent:latest
          command: [flock, --nonblock, --verbose, /data, chown, -hR, "0:0", /data]
          securityContext:
            capabilities: {drop: [ALL], add: [CHOWN, DAC_OVERRIDE]}
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
          volumeMounts:
            - {name: data, mountPath: /data}
      containers:
        - name: agent
          image: *image
          args: [--data=/data, --credentials=/credentials/agent.pem]
          env:
            - name: DROPSIGHT_COLLECTORS
              value: 192.0.2.1:7000,192.0.2.2:7000,192.0.2.3:7000
          readinessProbe: # halts a roll-out with wrong credentials or collectors. There is no liveness probe: one that is cut off goes on probing.
            exec: {command: [/usr/bin/dropsight-agent, ready, --data=/data]}
            periodSeconds: 15
            timeoutSeconds: 5
          resources: # no CPU limit: a throttled agent is a paused one
            requests: {cpu: 50m, memory: 48Mi}
            limits: {memory: 256Mi}
          securityContext:
            capabilities: {drop: [ALL], add: [NET_RAW]}
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: credentials, mountPath: /credentials, readOnly: true}
        - name: notrack
          image: *image
          command: [/usr/lib/dropsight/notrack.sh, /etc/dropsight/notrack.nft]
          resources:
            requests: {cpu: 1m, memory: 8Mi}
            limits: {memory: 128Mi}
          securityContext:
            capabilities: {drop: [ALL], add: [NET_ADMIN]}
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
      volumes:
        - name: data # on the node, so that unsent reports outlive the pod
          hostPath: {path: /var/lib/dropsight-agent, type: DirectoryOrCreate}
        - name: credentials
          secret: {secretName: dropsight-agent, defaultMode: 0400}
