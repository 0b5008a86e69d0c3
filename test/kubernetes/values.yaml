# One node runs all roles but the workers.
image: localhost/stet:1
shareNodes: true
workers:
  systemImage: localhost/system:1
  # Every worker outlives several certificates.
  certificateLifetime: 2m
  settings: {lease: 5s, allow: [10.0.2.1]}
controllers: {resources: {requests: {cpu: 100m, memory: 100Mi}}}
stores: {resources: {requests: {cpu: 100m, memory: 100Mi}}}
gateways: {stopSeconds: 5}
egress: {stopSeconds: 5}
