{{/* The image of a sidecar. Takes a list of the chart's context and the sidecar's name. */}}
{{- define "sidecar" -}}
{{- $sidecars := (first .).Values.sidecars -}}
"{{ required "set sidecars.repository" $sidecars.repository }}/csi-{{ last . }}:{{ get $sidecars.tags (last .) }}"
{{- end -}}
