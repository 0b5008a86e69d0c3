# docs/kubernetes.md explains the chart. Each role's "settings" are those of docs/deploy.md, such as {lease: 3s, allow: [10.8.0.0/16]}.

# Stet's image, from 'make dist', in your own registry. It is required.
image: ""
imagePullSecrets: []
clusterDomain: cluster.local

# With an endpoint, actors are saved in that service's bucket, and the chart runs no store. This cannot be changed later.
s3:
  endpoint: ""
  bucket: stet
  region: us-east-1
  # The service's authority in PEM, if it is a private one: --set-file s3.ca=FILE.
  ca: ""
  # A Secret with AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY.
  secret: ""
  # Or annotations that give the controllers' and workers' service accounts a role.
  serviceAccountAnnotations: {}

# Workers run on the nodes with the label stet.run/worker=true, whatever their taints.
workers:
  # What actors see as /usr and /etc. Build it on any release of Stet's image, and name it by its digest. The default is "image".
  systemImage: ""
  # The node's directory for actors' disks and caches, on ext4, XFS or Btrfs.
  hostPath: /var/lib/stet
  # Actors count towards these. A worker has no limits, and takes its whole node unless the setting "memory" says less.
  requests: {cpu: "1", memory: 2Gi}
  # How many workers an upgrade drains at once. The others need room for their actors.
  maxUnavailable: 1
  certificateLifetime: 72h
  settings: {}

drain:
  # How long a drain holds a node, and an upgrade waits for a worker.
  timeoutSeconds: 900
  # These taints drain a node, as a cordon does. Each has the time that the node then has left, or 0s if it waits for its pods.
  taints:
    karpenter.sh/disrupted: 0s
    ToBeDeletedByClusterAutoscaler: 0s
    aws-node-termination-handler/asg-lifecycle-termination: 0s
    aws-node-termination-handler/scheduled-maintenance: 0s
    aws-node-termination-handler/spot-itn: 110s
    cloud.google.com/impending-node-termination: 25s

# All other pods run on the nodes that have no such label.
nodeSelector: {}
tolerations: []
# This lets the replicas of a role share a node, so that one such node is enough. It is off because that node's loss
# then stops the cluster, and can lose all that is saved. Turn it on for a trial. See journal/kubernetes.md.
shareNodes: false

# There are always three controllers.
controllers:
  resources: {requests: {cpu: 500m, memory: 1Gi}}
  storage: {size: 10Gi, className: ""}
  # The Service RELEASE-api, and further names or addresses under which clients reach it.
  service: {type: ClusterIP, annotations: {}}
  hosts: []
  settings: {}

stores:
  # To lower it, first run 'stet node rm' for the last store.
  replicas: 3
  resources: {requests: {cpu: "1", memory: 2Gi}}
  storage: {size: 200Gi, className: ""}
  settings: {}

gateways:
  replicas: 2
  resources: {requests: {cpu: 250m, memory: 256Mi}}
  # The Service RELEASE-gateway, and the base of actors' URLs. The default works only inside Kubernetes.
  service: {type: ClusterIP, annotations: {}}
  url: ""
  # A Secret of the type kubernetes.io/tls. Without it, clients need ca.pem from the ConfigMap RELEASE-ca.
  tlsSecret: ""
  # How long open connections get to finish when a pod is replaced.
  stopSeconds: 300
  settings: {}

# With 0 replicas, each drain waits for the connections that actors have made on that node.
egress:
  replicas: 2
  resources: {requests: {cpu: 250m, memory: 512Mi}}
  stopSeconds: 300
  settings: {}

operator:
  resources: {requests: {cpu: 50m, memory: 128Mi}}

# A PodMonitor for the Prometheus Operator is made if its API is installed.
podMonitor:
  labels: {}
