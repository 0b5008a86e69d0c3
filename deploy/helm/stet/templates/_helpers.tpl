{{/* Each helper that takes a list gets the root context first. */}}

{{- define "stet.image" -}}
{{ required "image is not set: push the image that 'make dist' writes to your registry, and name it with --set image=REF" .Values.image }}
{{- end }}

{{/* The labels of a component's pods. The operator and all selectors go by these. */}}
{{- define "stet.labels" -}}
app.kubernetes.io/name: stet
app.kubernetes.io/instance: {{ (first .).Release.Name | quote }}
app.kubernetes.io/component: {{ last . }}
{{- end }}

{{- define "stet.metadata" -}}
name: {{ (first .).Release.Name }}-{{ last . }}
namespace: {{ (first .).Release.Namespace | quote }}
labels: {{- include "stet.labels" . | nindent 2 }}
{{- end }}

{{/* The DNS name of one of the release's Services. */}}
{{- define "stet.host" -}}
{{ $root := first . }}{{ $root.Release.Name }}-{{ last . }}.{{ $root.Release.Namespace }}.svc.{{ $root.Values.clusterDomain }}
{{- end }}

{{/* The addresses of a role's pods, with commas between: the role, their number, and a format for each one's host. */}}
{{- define "stet.addresses" -}}
{{- $root := first . }}{{ $role := index . 1 }}{{ $format := index . 3 }}
{{- range $i := until (int (index . 2)) }}
{{- if $i }},{{ end }}{{ printf $format (printf "%s-%s-%d.%s" $root.Release.Name $role (add1 $i) (include "stet.host" (list $root "nodes"))) }}
{{- end }}
{{- end }}

{{/* A role's flags, given its settings. They are part of the pod, so a change replaces one pod at a time. */}}
{{- define "stet.flags" -}}
{{- $root := first . }}{{ $role := index . 1 }}{{ $values := $root.Values -}}
- --issuers={{ include "stet.host" (list $root "operator") }}:7309
- --issuer-ca=/run/secrets/stet/ca.pem
- --issuer-token=/run/secrets/stet/token
- --health-listen=:7308
{{- if has $role (list "controller" "worker" "store") }}
- {{ printf "--s3-bucket=%s" $values.s3.bucket | quote }}
{{- end }}
{{- if has $role (list "controller" "worker") }}
- {{ printf "--s3-region=%s" $values.s3.region | quote }}
- {{ printf "--s3-endpoints=%s" ($values.s3.endpoint | default (include "stet.addresses" (list $root "store" $values.stores.replicas "https://%s:7303"))) | quote }}
{{- end }}
{{- range $key, $value := last . }}
{{- if has $key (list "dir" "listen" "advertise" "peer-listen" "peer-advertise" "health-listen" "on-stop" "stop-timeout" "url" "egress" "controllers" "s3-endpoints" "s3-bucket") }}
{{- fail (printf "the chart itself sets the %s's setting %s: take it out of settings, and see values.yaml" $role $key) }}
{{- end }}
{{- if kindIs "slice" $value }}{{ $value = join "," $value }}{{ else if kindIs "float64" $value }}{{ $value = toJson $value }}{{ end }}
- {{ printf "--%s=%v" $key $value | quote }}
{{- end }}
{{- end }}

{{/* What a role's container needs to join, and to reach the bucket. It keeps its bundle in STET_DIR, which lasts as long as the pod. */}}
{{- define "stet.environment" -}}
{{- $values := (first .).Values -}}
{{- if and $values.s3.secret (has (last .) (list "controller" "worker")) -}}
envFrom: [{secretRef: {name: {{ quote $values.s3.secret }}}}]
{{ end -}}
env:
  - {name: STET_DIR, value: /run/stet-bundle}
{{- end }}

{{- define "stet.volumes" -}}
- {name: run, emptyDir: {medium: Memory}}
- name: proof
  projected:
    defaultMode: 0400
    sources:
      - serviceAccountToken: {path: token, audience: stet, expirationSeconds: 3600}
      - configMap: {name: {{ .Release.Name }}-ca}
{{- end }}

{{- define "stet.mounts" -}}
- {name: run, mountPath: /run}
- {name: proof, mountPath: /run/secrets/stet, readOnly: true}
{{- end }}

{{/* Whoever is root on a node has the credentials of all its pods, so no other role shares one with a worker. */}}
{{- define "stet.placement" -}}
{{- $root := first . -}}
priorityClassName: system-cluster-critical
imagePullSecrets: {{ toJson $root.Values.imagePullSecrets }}
nodeSelector: {{ toJson $root.Values.nodeSelector }}
tolerations: {{ toJson $root.Values.tolerations }}
affinity:
  nodeAffinity:
    requiredDuringSchedulingIgnoredDuringExecution:
      nodeSelectorTerms: [{matchExpressions: [{key: stet.run/worker, operator: NotIn, values: ["true"]}, {key: kubernetes.io/arch, operator: In, values: [amd64]}]}]
  {{- if not $root.Values.shareNodes }}
  podAntiAffinity:
    requiredDuringSchedulingIgnoredDuringExecution:
      - topologyKey: kubernetes.io/hostname
        labelSelector:
          matchLabels: {{- include "stet.labels" . | nindent 12 }}
  {{- end }}
topologySpreadConstraints:
  - topologyKey: topology.kubernetes.io/zone
    maxSkew: 1
    whenUnsatisfiable: ScheduleAnyway
    labelSelector:
      matchLabels: {{- include "stet.labels" . | nindent 8 }}
{{- end }}

{{- define "stet.budget" -}}
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {{- include "stet.metadata" . | nindent 2 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "stet.labels" . | nindent 6 }}
{{- end }}

{{- define "stet.account" -}}
{{- $root := first . -}}
apiVersion: v1
kind: ServiceAccount
metadata: {{- include "stet.metadata" . | nindent 2 }}
  {{- if has (last .) (list "controller" "worker") }}
  annotations: {{ toJson $root.Values.s3.serviceAccountAnnotations }}
  {{- end }}
automountServiceAccountToken: false
{{- end }}

{{/* Where the actors are saved. */}}
{{- define "stet.store" -}}
the bucket {{ .Values.s3.bucket }} of {{ if .Values.s3.endpoint }}an S3 service{{ else }}Stet's own store{{ end }}
{{- end }}

{{- define "stet.unprivileged" -}}
runAsNonRoot: true
runAsUser: 65534
allowPrivilegeEscalation: false
readOnlyRootFilesystem: true
capabilities: {drop: [ALL]}
seccompProfile: {type: RuntimeDefault}
{{- end }}
