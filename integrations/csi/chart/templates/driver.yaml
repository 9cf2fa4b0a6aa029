apiVersion: storage.k8s.io/v1
kind: CSIDriver
metadata:
  name: csi.paddock
spec:
  attachRequired: true
  fsGroupPolicy: File
{{- range $name, $parameters := .Values.storageClasses }}
---
apiVersion: storage.k8s.io/v1
kind: StorageClass
metadata:
  name: {{ $name | quote }}
provisioner: csi.paddock
allowVolumeExpansion: true
parameters: {{ toJson $parameters }}
{{- end }}
{{- if .Capabilities.APIVersions.Has "snapshot.storage.k8s.io/v1" }}
---
apiVersion: snapshot.storage.k8s.io/v1
kind: VolumeSnapshotClass
metadata:
  name: paddock
driver: csi.paddock
deletionPolicy: Delete
{{- end }}
