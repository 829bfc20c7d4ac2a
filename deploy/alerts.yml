groups:
  - name: fenmark
    rules:
      - alert: FenmarkNoMajority
        expr: absent(fenmark_leader == 1 and fenmark_serving == 1)
        for: 10s
        labels: {severity: page}
        annotations:
          summary: No replica leads a majority. Faults are isolated, but nothing is restored.
      - alert: FenmarkReplicaNotServing
        expr: up{job="fenmark"} == 0 or fenmark_serving == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} is down, cut off or recovering."
      - alert: FenmarkCriticalSite
        expr: fenmark_critical_sites > 0 and fenmark_leader == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: The loss of one site would end the majority. `fenmark status` names it.
      - alert: FenmarkClosingStopped
        expr: max(fenmark_closing_stopped) == 1
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: Automatic closing is stopped, by an operator or by a restore.
      - alert: FenmarkControllersSilent
        expr: fenmark_controllers_heard / fenmark_controllers < 0.98 and fenmark_leader == 1 and fenmark_field_impaired == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: More than 2% of the controllers are silent.
      - alert: FenmarkFieldUnreachable
        expr: min(fenmark_field_impaired and fenmark_votes_only == 0) == 1
        for: 10s
        labels: {severity: page}
        annotations:
          summary: No replica reaches the field, so nothing is restored. Check the replicas' field network and the gateways.
      - alert: FenmarkFieldLinkImpaired
        expr: fenmark_field_impaired == 1
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "The field link of {{ $labels.instance }} loses most of its datagrams."
      - alert: FenmarkDiskSlow
        expr: avg_over_time(fenmark_log_write_seconds[2m]) > 0.1
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} takes over 100 ms to write its log. A majority of slow disks delays every command."
      - alert: FenmarkFrequentElections
        expr: max(changes(fenmark_term[10m])) > 3
        labels: {severity: ticket}
        annotations:
          summary: More than three elections in ten minutes. Check the replicas' network.
      - alert: FenmarkEventLoopSlow
        expr: histogram_quantile(0.99, rate(fenmark_loop_turn_seconds_bucket[5m])) > 0.1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} takes over 100 ms for a batch. Check its CPU."
      - alert: FenmarkQueueOverflow
        expr: rate(fenmark_events_total{event=~".*queue_full"}[1m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is overloaded: {{ $labels.event }}."
      - alert: FenmarkDatagramsRejected
        expr: rate(fenmark_events_total{event=~"datagrams_dropped_(forged|unknown_key|rate_limited)"}[5m]) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} keeps dropping field datagrams: {{ $labels.event }}."
      - alert: FenmarkManifestsDiffer
        expr: max(fenmark_manifest_version) != min(fenmark_manifest_version)
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: A replica lacks the latest manifest, and may accept revoked credentials.
      - alert: FenmarkCertificateExpires
        expr: fenmark_certificate_expiry_timestamp_seconds - time() < 90 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 90 days. Run fenmark admin renew-certificates, and check its timer."
      - alert: FenmarkHistoryNotWritten
        expr: rate(fenmark_events_total{event="history_write_failed"}[1m]) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} cannot write its history. Its log gives the cause."
      - alert: FenmarkGatewaySilent
        expr: fenmark_gateways_silent > 0 and fenmark_leader == 1
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: A substation has lost one of its two gateways. fenmark alarms names it.
