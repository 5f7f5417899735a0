# The image that deploy/kubernetes/Dockerfile builds, with its tag.
image: ""
imagePullSecrets: []

# Every collector's --listen address. Keep the collectors outside the cluster.
collectors: []

# The Secret that holds agent.pem under that key.
credentialsSecret: dropsight-agent

# Leave out the nodes that are not in the topology: their pods never become ready, which halts a roll-out.
nodeSelector:
  kubernetes.io/os: linux
tolerations:
  - operator: Exists
priorityClassName: ""
maxUnavailable: 5%

# There is no CPU limit, because a throttled agent is a paused one.
cpuRequest: 50m
memoryRequest: 48Mi
memoryLimit: 256Mi
