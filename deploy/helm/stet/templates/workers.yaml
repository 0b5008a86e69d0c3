{{- $self := list . "worker" }}
{{- include "stet.account" $self }}
---
apiVersion: apps/v1
kind: DaemonSet
metadata: {{- include "stet.metadata" $self | nindent 2 }}
spec:
  minReadySeconds: 5
  updateStrategy:
    rollingUpdate: {maxUnavailable: {{ toJson .Values.workers.maxUnavailable }}}
  selector:
    matchLabels: {{- include "stet.labels" $self | nindent 6 }}
  template:
    metadata:
      labels: {{- include "stet.labels" $self | nindent 8 }}
      # The cluster autoscaler would stop the worker as its drain begins, and so the actors that have no room yet.
      annotations: {cluster-autoscaler.kubernetes.io/enable-ds-eviction: "false"}
    spec:
      serviceAccountName: {{ .Release.Name }}-worker
      imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
      enableServiceLinks: false
      # A kubelet that is short of memory or disk evicts any other pod, and gives it no time to drain.
      priorityClassName: system-node-critical
      nodeSelector: {stet.run/worker: "true", kubernetes.io/os: linux, kubernetes.io/arch: amd64}
      tolerations: [{operator: Exists}]
      affinity:
        # A node may get its label while it has another role's pod, whose credentials the worker could read.
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/name: stet}
                matchExpressions: [{key: app.kubernetes.io/component, operator: NotIn, values: [worker, hold]}]
      hostNetwork: true
      hostPID: true
      dnsPolicy: ClusterFirstWithHostNet
      terminationGracePeriodSeconds: {{ add .Values.drain.timeoutSeconds 15 }}
      initContainers:
        # So the system image need not be built again for each release.
        - name: programs
          image: {{ include "stet.image" . | quote }}
          command: [cp, /usr/bin/stet, /usr/bin/stet-kube, /stet]
          resources: {requests: {{ toJson .Values.workers.requests }}}
          volumeMounts: [{name: programs, mountPath: /stet}]
      containers:
        - name: worker
          image: {{ .Values.workers.systemImage | default (include "stet.image" .) | quote }}
          command: [/stet/stet-kube, worker, --pod-uid=$(POD_UID), --, /stet/stet, worker]
          args:
            {{- include "stet.flags" (list . "worker" .Values.workers.settings) | nindent 12 }}
            - --on-stop=drain
            - --stop-timeout={{ int .Values.drain.timeoutSeconds }}s
            {{- with .Values.egress.replicas }}
            - --egress={{ include "stet.addresses" (list $ "egress" . "%s:7307") }}
            {{- end }}
          {{- include "stet.environment" $self | nindent 10 }}
            - {name: POD_UID, valueFrom: {fieldRef: {fieldPath: metadata.uid}}}
          ports: [{name: metrics, containerPort: 7305}, {name: health, containerPort: 7308}]
          resources: {requests: {{ toJson .Values.workers.requests }}}
          securityContext: {privileged: true, runAsUser: 0}
          # It has no liveness probe: its keeper restarts it, and one that hangs loses its lease.
          # Once it is ready it stays so. An upgrade deletes all old pods that are not, whatever maxUnavailable says,
          # and /healthz fails on every worker at once while the store is away.
          readinessProbe: {httpGet: {path: /healthz, port: health}, periodSeconds: 5, timeoutSeconds: 5, failureThreshold: 2147483647}
          terminationMessagePolicy: FallbackToLogsOnError
          volumeMounts:
            {{- include "stet.mounts" . | nindent 12 }}
            - {name: programs, mountPath: /stet, readOnly: true}
            - {name: dev, mountPath: /dev}
            - {name: data, mountPath: /var/lib/stet}
      volumes:
        {{- include "stet.volumes" . | nindent 8 }}
        - {name: programs, emptyDir: {}}
        - {name: dev, hostPath: {path: /dev}}
        - {name: data, hostPath: {path: {{ quote .Values.workers.hostPath }}, type: DirectoryOrCreate}}
---
# The operator puts one such pod on each worker's node. A drain evicts it, and waits until the operator deletes it.
# It has no disruption budget, as autoscalers do not even begin to drain a node whose pod may not be evicted.
apiVersion: v1
kind: PodTemplate
metadata: {{- include "stet.metadata" (list . "hold") | nindent 2 }}
template:
  metadata:
    labels: {{- include "stet.labels" (list . "hold") | nindent 6 }}
    annotations: {cluster-autoscaler.kubernetes.io/safe-to-evict: "true"}
  spec:
    imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
    automountServiceAccountToken: false
    enableServiceLinks: false
    priorityClassName: system-node-critical
    # Karpenter does not wait for a pod that tolerates its taint, whose effect is NoSchedule.
    tolerations: [{operator: Exists, effect: NoExecute}]
    hostNetwork: true
    terminationGracePeriodSeconds: {{ int .Values.drain.timeoutSeconds }}
    containers:
      - name: hold
        image: {{ include "stet.image" . | quote }}
        # SIGTERM would end stet-kube while that starts. It cannot end a shell that is a container's first process.
        command: [sh, -c, "trap 'stet-kube hold; exit $?' TERM; sleep infinity & wait"]
        securityContext: {{- include "stet.unprivileged" . | nindent 10 }}
