{{- $image := required "set image to the one that you built and pushed" .Values.image }}
{{- $collectors := required "set collectors to a list of HOST:PORT" (join "," .Values.collectors) }}
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: {{ .Release.Name }}
  namespace: {{ .Release.Namespace }}
spec:
  selector:
    matchLabels: {app.kubernetes.io/name: {{ quote .Release.Name }}}
  updateStrategy:
    rollingUpdate: {maxUnavailable: {{ toJson .Values.maxUnavailable }}, maxSurge: 0} # two agents cannot share a node
  template:
    metadata:
      labels: {app.kubernetes.io/name: {{ quote .Release.Name }}}
    spec:
      hostNetwork: true
      dnsPolicy: Default # the node's resolver: the agent must not depend on the cluster's network
      automountServiceAccountToken: false
      enableServiceLinks: false # a Service named dropsight would set DROPSIGHT_ variables
      nodeSelector: {{ toJson .Values.nodeSelector }}
      tolerations: {{ toJson .Values.tolerations }}
      {{- with .Values.priorityClassName }}
      priorityClassName: {{ quote . }}
      {{- end }}
      {{- with .Values.imagePullSecrets }}
      imagePullSecrets: {{ toJson . }}
      {{- end }}
      securityContext:
        runAsUser: 0 # Kubernetes grants capabilities to no other user
        seccompProfile: {type: RuntimeDefault}
      initContainers:
        - name: take-over # the package leaves its unsent reports under its own user. The lock fails while its agent runs.
          image: {{ quote $image }}
          command: [flock, --nonblock, --verbose, /data, chown, -hR, "0:0", /data]
          securityContext:
            capabilities: {drop: [ALL], add: [CHOWN, DAC_OVERRIDE]}
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
          volumeMounts:
            - {name: data, mountPath: /data}
      containers:
        - name: agent
          image: {{ quote $image }}
          args: [--data=/data, --credentials=/credentials/agent.pem]
          env:
            - name: DROPSIGHT_COLLECTORS
              value: {{ quote $collectors }}
          readinessProbe: # halts a roll-out with wrong credentials or collectors. There is no liveness probe: one that is cut off goes on probing.
            exec: {command: [/usr/bin/dropsight-agent, ready, --data=/data]}
            periodSeconds: 15
            timeoutSeconds: 5
          resources: # no CPU limit: a throttled agent is a paused one
            requests: {cpu: {{ quote .Values.cpuRequest }}, memory: {{ quote .Values.memoryRequest }}}
            limits: {memory: {{ quote .Values.memoryLimit }}}
          securityContext:
            capabilities: {drop: [ALL], add: [NET_RAW]}
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: credentials, mountPath: /credentials, readOnly: true}
        - name: notrack
          image: {{ quote $image }}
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
          secret: {secretName: {{ quote .Values.credentialsSecret }}, defaultMode: 0400}
