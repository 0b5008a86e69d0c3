groups:
  - name: stet
    rules:
      - alert: StetActorBlocked
        expr: stet_actor_checkpoint_blocked == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.actor }} cannot be saved; 'stet inspect {{ $labels.actor }}' says why."
      - alert: StetActorUnsaved
        expr: stet_actor_checkpoint_age_seconds > 120 + (stet_actor_checkpoint_interval_seconds > 0) unless stet_actor_follower_age_seconds < 120
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.actor }} would lose {{ $value | humanizeDuration }} if {{ $labels.node }} died."
      - alert: StetActorUncommitted
        expr: stet_actor_checkpoint_age_seconds > 600 + (stet_actor_checkpoint_interval_seconds > 0) and stet_actor_follower_age_seconds < 120
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.actor }} would lose {{ $value | humanizeDuration }} if {{ $labels.node }} and its follower died."
      - alert: StetActorRolledBack
        expr: time() - stet_actor_last_loss_timestamp_seconds < 600
        labels: {severity: info}
        annotations:
          summary: "{{ $labels.actor }} has lost work; 'stet inspect {{ $labels.actor }}' says how much."
      - alert: StetPausesLong
        expr: histogram_quantile(0.99, rate(stet_worker_pause_seconds_bucket[10m])) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Pauses on {{ $labels.node }} pass 100 ms at p99."
      - alert: StetActorsNotRunning
        expr: sum(stet_actors{state=~"pending|unreachable"}) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} actors wait to run; 'stet ls' says why."
      - alert: StetActorsUnrestorable
        expr: stet_actors_unrestorable > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} actors cannot be restored, so their work is at risk; 'stet status' says why."
      - alert: StetCertificateNotRenewed
        expr: stet_worker_certificate_expiry_timestamp_seconds - time() < 48 * 3600 and changes(stet_worker_certificate_expiry_timestamp_seconds[7h]) == 0
        for: 1h
        labels: {severity: critical}
        annotations:
          summary: "No issuer has renewed the certificate of {{ $labels.node }}, which stops when that expires."
      - alert: StetNoLeader
        expr: absent(stet_controller_leads == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No controller leads, so nothing fails over."
      - alert: StetNodeDown
        expr: up{job="stet"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} does not answer; start it, or run 'stet node rm {{ $labels.node }}'."
      - alert: StetEgressDown
        expr: up{job="stet", role="egress"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.node }} does not answer. Its connections are lost, and without an egress node none outlives a failover."
      - alert: StetEgressShortOfRoom
        expr: stet_egress_connections > 0.4 * stet_egress_max_connections or stet_egress_retained_bytes > 0.75 * stet_egress_max_retained_bytes
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} is short of open files or memory; add egress nodes."
      - alert: StetEgressLosesConnections
        expr: increase(stet_egress_lost_total[10m]) + increase(stet_egress_refused_total[10m]) > 10
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} resets or refuses connections; its log says whose it has reset."
      - alert: StetWorkerUnhealthy
        expr: stet_workers{state="unhealthy"} > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} workers take no actors; 'stet node ls' says why."
      - alert: StetZoneNotCovered
        expr: stet_zone_memory_missing_bytes > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The other zones lack {{ $value | humanize1024 }}B of memory for the actors of {{ $labels.zone }}; add workers, and raise 'reserve'."
      - alert: StetStoreNotReady
        expr: stet_store_ready == 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.node }} lacks replicas; 'stet node ls' says which."
      - alert: StetStoreShortOfRoom
        expr: stet_store_fill_ratio > 0.65
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} has used 65% of its room; history gives way at 75%, and new actors are refused at 85%. Add store nodes."
      - alert: StetStoreDiskFilling
        expr: stet_store_disk_free_bytes < 0.15 * stet_store_disk_bytes
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.node }} is over 85% full."
