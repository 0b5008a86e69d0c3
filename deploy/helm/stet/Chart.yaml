apiVersion: v2
name: stet
description: Keeps running programs saved, and restores them when their node dies or is drained
type: application
version: 0.7.0
# StatefulSets that count from 1 need this.
kubeVersion: ">=1.31.0-0"
