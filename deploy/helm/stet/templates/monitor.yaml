{{- if .Capabilities.APIVersions.Has "monitoring.coreos.com/v1/PodMonitor" }}
{{- $secret := printf "%s-monitor" .Release.Name }}
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  name: {{ .Release.Name }}
  namespace: {{ quote .Release.Namespace }}
  labels: {{ toJson .Values.podMonitor.labels }}
spec:
  selector:
    matchLabels: {app.kubernetes.io/name: stet, app.kubernetes.io/instance: {{ quote .Release.Name }}}
  podMetricsEndpoints:
    - port: metrics
      scheme: https
      tlsConfig:
        serverName: node.stet
        ca: {secret: {name: {{ $secret }}, key: ca.pem}}
        cert: {secret: {name: {{ $secret }}, key: monitor.pem}}
        keySecret: {name: {{ $secret }}, key: monitor.pem}
      # The alerts in deploy/alerts.yaml go by these labels.
      relabelings:
        - {targetLabel: job, replacement: stet}
        - {targetLabel: role, sourceLabels: [__meta_kubernetes_pod_container_name]}
        - {targetLabel: node, sourceLabels: [__meta_kubernetes_pod_name], regex: "{{ .Release.Name }}-(.*)"}
        - {targetLabel: node, sourceLabels: [role, __meta_kubernetes_pod_node_name], regex: "worker;(.*)"}
{{- end }}
