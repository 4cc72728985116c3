apiVersion: v2
name: lantern
description: A WebRTC media server whose calls survive the loss of a worker. Install one to a namespace.
version: 0.1.0
kubeVersion: ">=1.30.0-0"
