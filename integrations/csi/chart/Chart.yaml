apiVersion: v2
name: paddock-csi
description: Paddock's driver for Kubernetes
version: 0.5.0
appVersion: 0.5.0
