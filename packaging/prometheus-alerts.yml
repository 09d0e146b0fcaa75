# Example alert rules. The job "hlfs" scrapes the servers, and the job "hlfs-cluster" scrapes `hlfs dashboard`.
groups:
  - name: hlfs
    rules:
      - alert: HlfsUnavailable
        expr: hlfs_cluster_serving == 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "Some shards do not serve. Run hlfs status for the remedy."}
      - alert: HlfsStatusMissing
        expr: up{job="hlfs-cluster"} == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The dashboard is down, or no server answers it."}
      - alert: HlfsBlobDamaged
        expr: hlfs_replica_damaged_blobs > 0
        labels: {severity: critical}
        annotations: {summary: "Shard {{ $labels.shard }} has content without a good copy. Run hlfs fsck --verify-content."}
      - alert: HlfsDiskFailed
        expr: hlfs_directory_failed > 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "The blob directory {{ $labels.directory }} is unavailable. Run hlfs status."}
      - alert: HlfsServerDown
        expr: up{job="hlfs"} == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is down. Start it, or run hlfs server remove."}
      - alert: HlfsProblem
        expr: hlfs_cluster_problem{code!="REPLICA_MOVING"}
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "hlfs status reports {{ $labels.code }}, with its remedy."}
      - alert: HlfsFollowerBehind
        expr: hlfs_follower_caught_up == 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Server {{ $labels.follower }} lags in shard {{ $labels.shard }}. Stop no other member."}
      - alert: HlfsDiskNearlyFull
        expr: >-
          hlfs_disk_available_bytes / hlfs_disk_capacity_bytes < 0.1 or ignoring (directory)
          hlfs_directory_available_bytes{directory="data"} / hlfs_directory_capacity_bytes < 0.1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has less than 10% of its space left. Add servers."}
      - alert: HlfsCorruptionDetected
        # increase() misses an event of a server's start if the previous process had the same count.
        expr: >-
          increase(hlfs_events_total{event=~".*corrupt.*"}[1h]) > 0 or
          (hlfs_events_total{event=~".*corrupt.*"} > 0 and ignoring (event) changes(hlfs_server_incarnation[1h]) > 0)
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} counted {{ $labels.event }}. Check its disk."}
      - alert: HlfsRebalanceBlocked
        expr: hlfs_rebalance_blocked == 1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Moves from shard {{ $labels.shard }} fail. hlfs rebalance status has the cause."}
      - alert: HlfsSlowRequests
        expr: >-
          histogram_quantile(0.99, sum by (instance, le)
          (rate(hlfs_request_duration_seconds_bucket{operation=~"lookup|create|link|rename|remove"}[5m]))) > 0.25
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The p99 latency of {{ $labels.instance }} is above 250 ms."}
      - alert: HlfsOverloaded
        expr: rate(hlfs_refusals_total{code="Overloaded"}[5m]) > 1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} refuses changes because its log cannot keep up."}
