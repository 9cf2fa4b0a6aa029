apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: paddock-csi-node
spec:
  selector:
    matchLabels: {app.kubernetes.io/name: paddock-csi-node}
  template:
    metadata:
      labels: {app.kubernetes.io/name: paddock-csi-node}
    spec:
      # The kernel must connect to the host's own loopback address.
      hostNetwork: true
      automountServiceAccountToken: false
      priorityClassName: system-node-critical
      nodeSelector: {{ toJson .Values.node.nodeSelector }}
      tolerations: {{ toJson .Values.node.tolerations }}
      containers:
        - name: driver
          image: {{ required "set image to the one that you have built" .Values.image | quote }}
          command: [paddock-csi, --socket, /csi/socket, --gateway, $(NODE)]
          env:
            - name: NODE
              valueFrom: {fieldRef: {fieldPath: spec.nodeName}}
          securityContext: {privileged: true}
          resources:
            requests: {cpu: 10m, memory: 32Mi}
          volumeMounts:
            - {name: kubelet, mountPath: {{ quote .Values.kubeletDir }}, mountPropagation: Bidirectional}
            - {name: devices, mountPath: /dev}
            - {name: modules, mountPath: /lib/modules, readOnly: true}
            - {name: csi, mountPath: /csi}
        - name: registrar
          image: {{ include "sidecar" (list $ "node-driver-registrar") }}
          args:
            - --csi-address=/csi/socket
            - --kubelet-registration-path={{ .Values.kubeletDir }}/plugins/csi.paddock/socket
          resources:
            requests: {cpu: 10m, memory: 32Mi}
          volumeMounts:
            - {name: csi, mountPath: /csi}
            - {name: registration, mountPath: /registration}
      volumes:
        - {name: csi, hostPath: {path: "{{ .Values.kubeletDir }}/plugins/csi.paddock", type: DirectoryOrCreate}}
        - {name: registration, hostPath: {path: "{{ .Values.kubeletDir }}/plugins_registry"}}
        - {name: kubelet, hostPath: {path: {{ quote .Values.kubeletDir }}}}
        - {name: devices, hostPath: {path: /dev}}
        - {name: modules, hostPath: {path: /lib/modules}}
