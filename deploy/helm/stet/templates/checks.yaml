{{- /* This file makes no object. It refuses the values that would lose actors, or could not work. */}}
{{- if gt (len .Release.Name) 40 }}
{{- fail "the release's name is too long for those of its pods: use up to 40 characters" }}
{{- end }}
{{- if and (not .Values.s3.endpoint) (or .Values.s3.ca .Values.s3.secret .Values.s3.serviceAccountAnnotations) }}
{{- fail "s3 has credentials or a ca, but no endpoint: set s3.endpoint, such as https://s3.us-east-1.amazonaws.com" }}
{{- end }}
{{- $level := dig "metadata" "labels" "pod-security.kubernetes.io/enforce" "privileged" (lookup "v1" "Namespace" "" .Release.Namespace) }}
{{- if ne $level "privileged" }}
{{- fail (printf "the namespace admits only %s pods, and workers are privileged: label it pod-security.kubernetes.io/enforce=privileged" $level) }}
{{- end }}
{{- $controllers := lookup "apps/v1" "StatefulSet" .Release.Namespace (printf "%s-controller" .Release.Name) }}
{{- $was := dig "metadata" "annotations" "stet.run/store" "" $controllers }}
{{- if and $was (ne $was (include "stet.store" .)) }}
{{- fail (printf "the actors are saved in %s: put s3.endpoint and s3.bucket back as they were" $was) }}
{{- end }}
{{- $stores := lookup "apps/v1" "StatefulSet" .Release.Namespace (printf "%s-store" .Release.Name) }}
{{- if lt (add1 .Values.stores.replicas) (int (dig "spec" "replicas" 0 $stores)) }}
{{- fail "stores.replicas would take away two stores at once: lower it by one, after 'stet node rm' of the last" }}
{{- end }}
