apiVersion: v2
name: paddock-csi
description: Paddock's driver for Kubernetes
version: 0.1.0
appVersion: 0.1.0
