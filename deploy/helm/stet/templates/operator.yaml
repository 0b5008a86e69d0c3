{{- $self := list . "operator" }}
{{- $name := .Release.Name }}
{{- include "stet.account" $self }}
---
{{ include "stet.budget" $self }}
---
apiVersion: apps/v1
kind: Deployment
metadata: {{- include "stet.metadata" $self | nindent 2 }}
spec:
  replicas: 2
  strategy:
    rollingUpdate: {maxSurge: 0, maxUnavailable: 1}
  selector:
    matchLabels: {{- include "stet.labels" $self | nindent 6 }}
  template:
    metadata:
      labels: {{- include "stet.labels" $self | nindent 8 }}
    spec:
      {{- include "stet.placement" $self | nindent 6 }}
      serviceAccountName: {{ $name }}-operator
      automountServiceAccountToken: true
      containers:
        - name: operator
          image: {{ include "stet.image" . | quote }}
          command: [stet-kube, operator]
          args:
            - --namespace={{ .Release.Namespace }}
            - --release={{ $name }}
            - --cluster-domain={{ .Values.clusterDomain }}
            - --pod=$(POD)
            - --own-store={{ empty .Values.s3.endpoint }}
            - {{ printf "--s3-ca=%s" .Values.s3.ca | quote }}
            - --lifetime={{ .Values.workers.certificateLifetime }}
            {{- range concat .Values.controllers.hosts (list (include "stet.host" (list . "api")) "127.0.0.1") }}
            - {{ printf "--api=%s:7301" . | quote }}
            {{- end }}
            {{- range $key, $time := .Values.drain.taints }}
            - {{ printf "--taints=%s=%s" $key $time | quote }}
            {{- end }}
          env: [{name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}]
          resources: {{ toJson .Values.operator.resources }}
          securityContext: {{- include "stet.unprivileged" . | nindent 12 }}
          readinessProbe: {httpGet: {path: /livez, port: 7309, scheme: HTTPS}, periodSeconds: 5, timeoutSeconds: 5}
          terminationMessagePolicy: FallbackToLogsOnError
          volumeMounts: [{name: tmp, mountPath: /tmp}]
      volumes: [{name: tmp, emptyDir: {medium: Memory}}]
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata: {{- include "stet.metadata" $self | nindent 2 }}
rules:
  - {apiGroups: [""], resources: [secrets, configmaps], verbs: [create]}
  - {apiGroups: [""], resources: [secrets], resourceNames: [{{ $name }}-cluster], verbs: [get]}
  - {apiGroups: [""], resources: [secrets], resourceNames: [{{ $name }}-admin, {{ $name }}-monitor], verbs: [get, update]}
  - {apiGroups: [""], resources: [configmaps], resourceNames: [{{ $name }}-ca, {{ $name }}-workers], verbs: [get, update]}
  - {apiGroups: [""], resources: [pods], verbs: [get, list, watch, create, delete]}
  - {apiGroups: [""], resources: [podtemplates], resourceNames: [{{ $name }}-hold], verbs: [get]}
  - {apiGroups: [coordination.k8s.io], resources: [leases], verbs: [get, create, update]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata: {{- include "stet.metadata" $self | nindent 2 }}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: {{ $name }}-operator}
subjects: [{kind: ServiceAccount, name: {{ $name }}-operator, namespace: {{ quote .Release.Namespace }}}]
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata:
  name: {{ .Release.Namespace }}:{{ $name }}-operator
rules:
  - {apiGroups: [""], resources: [nodes], verbs: [get, list, watch]}
  - {apiGroups: [""], resources: [events], verbs: [create, patch]}
  - {apiGroups: [authentication.k8s.io], resources: [tokenreviews], verbs: [create]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata:
  name: {{ .Release.Namespace }}:{{ $name }}-operator
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: {{ .Release.Namespace }}:{{ $name }}-operator}
subjects: [{kind: ServiceAccount, name: {{ $name }}-operator, namespace: {{ quote .Release.Namespace }}}]
---
# Some clusters admit critical pods only to a namespace that has a quota for them.
apiVersion: v1
kind: ResourceQuota
metadata: {{- include "stet.metadata" (list . "critical") | nindent 2 }}
spec:
  hard: {pods: "100000"}
  scopeSelector:
    matchExpressions: [{scopeName: PriorityClass, operator: In, values: [system-node-critical, system-cluster-critical]}]
