# This gives each pod of the StatefulSets its name in DNS, also before it is ready.
apiVersion: v1
kind: Service
metadata: {{- include "stet.metadata" (list . "nodes") | nindent 2 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: stet, app.kubernetes.io/instance: {{ quote .Release.Name }}, stet.run/named: "true"}
{{- range list
  (list "api" "controller" 7301 7301 .Values.controllers.service)
  (list "gateway" "gateway" (ternary 80 443 (hasPrefix "http:" .Values.gateways.url)) 7300 .Values.gateways.service)
  (list "operator" "operator" 7309 7309 (dict "type" "ClusterIP" "annotations" dict)) }}
---
apiVersion: v1
kind: Service
metadata: {{- include "stet.metadata" (list $ (first .)) | nindent 2 }}
  annotations: {{ toJson (last .).annotations }}
spec:
  type: {{ (last .).type }}
  ports: [{port: {{ index . 2 }}, targetPort: {{ index . 3 }}}]
  selector: {{- include "stet.labels" (list $ (index . 1)) | nindent 4 }}
{{- end }}
