apiVersion: v1
kind: ConfigMap
metadata:
  name: paddock-csi
data:
  admin.toml: |
    credential = "/credential/admin.pem"
    remember = "/csi/admin.nodes"
    nodes = {{ .Values.nodes | default nil | required "set nodes to the addresses of some of Paddock's nodes" | toJson }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: paddock-csi-controller
spec:
  replicas: {{ .Values.controller.replicas }}
  selector:
    matchLabels: {app.kubernetes.io/name: paddock-csi-controller}
  template:
    metadata:
      labels: {app.kubernetes.io/name: paddock-csi-controller}
    spec:
      serviceAccountName: paddock-csi
      priorityClassName: system-cluster-critical
      hostNetwork: {{ .Values.controller.hostNetwork }}
      nodeSelector: {{ toJson .Values.controller.nodeSelector }}
      tolerations: {{ toJson .Values.controller.tolerations }}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app.kubernetes.io/name: paddock-csi-controller}
      containers:
        - name: driver
          image: {{ quote .Values.image }}
          command: [paddock-csi, --socket, /csi/socket, --config, /config/admin.toml]
          securityContext: &confined
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
            readOnlyRootFilesystem: true
          resources: &small
            requests: {cpu: 10m, memory: 32Mi}
          volumeMounts:
            - {name: csi, mountPath: /csi}
            - {name: config, mountPath: /config}
            - {name: credential, mountPath: /credential}
        {{- range $name := list "provisioner" "attacher" "resizer" "snapshotter" }}
        {{- if or (ne $name "snapshotter") ($.Capabilities.APIVersions.Has "snapshot.storage.k8s.io/v1") }}
        - name: {{ $name }}
          image: {{ include "sidecar" (list $ $name) }}
          args:
            - --csi-address=/csi/socket
            - --leader-election
            - --timeout=60s
            {{- if eq $name "provisioner" }}
            - --extra-create-metadata
            {{- else if eq $name "resizer" }}
            - --handle-volume-inuse-error=false
            {{- end }}
          securityContext: *confined
          resources: *small
          volumeMounts:
            - {name: csi, mountPath: /csi}
        {{- end }}
        {{- end }}
      volumes:
        - {name: csi, emptyDir: {}}
        - {name: config, configMap: {name: paddock-csi}}
        - {name: credential, secret: {secretName: {{ quote .Values.secret }}, defaultMode: 0600}}
