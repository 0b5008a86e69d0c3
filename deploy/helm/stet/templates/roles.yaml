{{- /* Controllers, stores, gateways and egress nodes. The cluster knows each by its pod's name, so all are StatefulSets. */}}
{{- $values := .Values }}
{{- $api := include "stet.host" (list . "api") }}
{{- $gateway := include "stet.host" (list . "gateway") }}
{{- $url := $values.gateways.url | default (printf "https://%s" $gateway) }}
{{- $roles := list
  (merge (dict "role" "controller" "replicas" 3 "port" 7301 "hosts" (concat (list $api "127.0.0.1") $values.controllers.hosts)) $values.controllers)
  (merge (dict "role" "gateway" "port" 7306 "hosts" (list $gateway (urlParse $url).hostname)) $values.gateways) }}
{{- if not $values.s3.endpoint }}{{ $roles = append $roles (merge (dict "role" "store" "port" 7304) $values.stores) }}{{ end }}
{{- if $values.egress.replicas }}{{ $roles = append $roles (merge (dict "role" "egress" "port" 7307) $values.egress) }}{{ end }}
{{- range $roles }}
{{- $self := list $ .role }}
---
{{ include "stet.account" $self }}
---
{{ include "stet.budget" $self }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {{- include "stet.metadata" $self | nindent 2 }}
  annotations: {stet.run/store: {{ include "stet.store" $ | quote }}}
spec:
  serviceName: {{ $.Release.Name }}-nodes
  replicas: {{ .replicas }}
  ordinals: {start: 1}
  # None is ready before its fellows are up. An upgrade still replaces one at a time.
  podManagementPolicy: Parallel
  # The cluster's DNS may give a replaced pod's last address for that long.
  minReadySeconds: 30
  selector:
    matchLabels: {{- include "stet.labels" $self | nindent 6 }}
  template:
    metadata:
      labels: {{- include "stet.labels" $self | nindent 8 }}
        stet.run/named: "true"
      annotations:
        stet.run/hosts: {{ join " " .hosts | quote }}
        cluster-autoscaler.kubernetes.io/safe-to-evict-local-volumes: run,tmp,data,anchors
    spec:
      {{- include "stet.placement" $self | nindent 6 }}
      serviceAccountName: {{ $.Release.Name }}-{{ .role }}
      enableServiceLinks: false
      terminationGracePeriodSeconds: {{ add 30 (.stopSeconds | default 0) }}
      containers:
        - name: {{ .role }}
          image: {{ include "stet.image" $ | quote }}
          command: [stet, {{ .role }}]
          args:
            {{- include "stet.flags" (list $ .role .settings) | nindent 12 }}
            {{- with .stopSeconds }}
            - --stop-timeout={{ int . }}s
            {{- end }}
            {{- if eq .role "gateway" }}
            - {{ printf "--url=%s" $url | quote }}
            {{- end }}
            {{- if .tlsSecret }}
            - --tls-cert=/run/secrets/tls/tls.crt
            - --tls-key=/run/secrets/tls/tls.key
            {{- end }}
          {{- include "stet.environment" $self | nindent 10 }}
          ports: [{name: metrics, containerPort: {{ .port }}}]
          resources: {{ toJson .resources }}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL], add: [SYS_NICE]}
            seccompProfile: {type: RuntimeDefault}
          # Nothing listens while the pod waits for the operator.
          startupProbe: {httpGet: {path: /livez, port: 7308}, periodSeconds: 2, timeoutSeconds: 5, failureThreshold: 300}
          livenessProbe: {httpGet: {path: /livez, port: 7308}, timeoutSeconds: 10, failureThreshold: 6}
          readinessProbe: {httpGet: {path: /healthz, port: 7308}, periodSeconds: 5, timeoutSeconds: 5}
          terminationMessagePolicy: FallbackToLogsOnError
          {{- if eq .role "gateway" }}
          # The Service goes on sending it new connections for a moment.
          lifecycle: {preStop: {sleep: {seconds: 5}}}
          {{- end }}
          volumeMounts:
            {{- include "stet.mounts" $ | nindent 12 }}
            - {name: data, mountPath: /var/lib/stet}
            - {name: tmp, mountPath: /tmp}
            {{- if eq .role "store" }}
            - {name: anchors, mountPath: /var/lib/stet-anchors}
            {{- end }}
            {{- if .tlsSecret }}
            - {name: tls, mountPath: /run/secrets/tls, readOnly: true}
            {{- end }}
      volumes:
        {{- include "stet.volumes" $ | nindent 8 }}
        - {name: tmp, emptyDir: {}}
        {{- if eq .role "store" }}
        # With this, a new pod on the same node does not count as a reboot.
        - {name: anchors, hostPath: {path: /var/lib/stet-anchors, type: DirectoryOrCreate}}
        {{- end }}
        {{- with .tlsSecret }}
        - {name: tls, secret: {secretName: {{ quote . }}}}
        {{- end }}
        {{- if not .storage }}
        - {name: data, emptyDir: {}}
        {{- end }}
  {{- with .storage }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: {{ quote .size }}}}
        {{- with .className }}
        storageClassName: {{ quote . }}
        {{- end }}
  {{- end }}
{{- end }}
