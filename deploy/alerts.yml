# Example rules for Prometheus. They expect lenders to be scraped as the job `farside-lender`.
groups:
  - name: farside
    rules:
      - alert: FarsideLenderDown
        expr: up{job="farside-lender"} == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is down. Jobs repair by themselves; `farside status` shows what is left to do."
      - alert: FarsideSeveralLendersDown
        expr: count(up{job="farside-lender"} == 0) > 1
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} lenders are down. Jobs that had both copies there wait for one, then end with status 69."
      - alert: FarsideLenderRestarted
        # A job that is stopped neither repairs nor serves metrics, so FarsideOneCopy says nothing of it.
        expr: resets(farside_lender_requests_total[30m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has restarted, without its copies. See in `farside status` that no job still lacks one."
      - alert: FarsideOneCopy
        expr: farside_job_under_replicated_bytes > 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value | humanize1024 }}B of {{ $labels.instance }} has only one copy. The job's log says why."
      - alert: FarsideSilentJob
        # A job whose machine has died serves no metrics, so the lenders have to tell of it.
        expr: max(farside_lender_silent_jobs) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "A job that is suspended or dead keeps memory from the others. `farside doctor` names it, with the cure."
      - alert: FarsideNoRoomForRepair
        expr: farside_job_no_standby_bytes > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value | humanize1024 }}B of {{ $labels.instance }} may find no room if a lender is lost. Add a lender."
      - record: host:lender_bytes:sum
        expr: sum by (host) (farside_lender_committed_bytes * on (instance) group_left (host) farside_lender_host)
      - record: host:lender_bytes:max
        expr: max by (host) (farside_lender_committed_bytes * on (instance) group_left (host) farside_lender_host)
      - alert: FarsideClusterNearlyFull
        # With three lenders or more, the room of the largest is kept for repairs, and half of what is used must fit
        # outside any host: also without the largest lender that lies outside it, if that leaves any.
        expr: >
          sum(farside_lender_used_bytes + farside_lender_held_bytes) > 0.9 * (sum(farside_lender_committed_bytes)
          - max(farside_lender_committed_bytes) * (count(farside_lender_committed_bytes > 0) > bool 2))
          or sum(farside_lender_used_bytes + farside_lender_held_bytes) / 2 > 0.9 * (sum(farside_lender_committed_bytes)
          - sum(host:lender_bytes:sum and topk(1, host:lender_bytes:max)) - min(topk(2, host:lender_bytes:max)) > 0)
          or sum(farside_lender_used_bytes + farside_lender_held_bytes) / 2 > 0.9 * (sum(farside_lender_committed_bytes)
          - max(host:lender_bytes:sum unless topk(1, host:lender_bytes:max)) - max(host:lender_bytes:max) > 0)
          or sum(farside_lender_used_bytes + farside_lender_held_bytes) / 2 > 0.9 * (sum(farside_lender_committed_bytes)
          - max(host:lender_bytes:sum) > 0)
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Allocations will soon be refused. Add lenders, or end jobs."
      - alert: FarsideRepairSlackInUse
        expr: farside_lender_used_bytes > farside_lender_capacity_bytes - farside_lender_slack_bytes
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has used slack for a repair, so the next one may find no room. Add a lender."
      - alert: FarsideCannotGiveMemoryBack
        expr: farside_lender_excess_bytes > 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} owes its machine {{ $value | humanize1024 }}B, and keeps data in it. Add a lender or end a job."
      - alert: FarsideHotLender
        expr: |
          rate(farside_lender_served_bytes_total[5m]) > 3 * scalar(avg(rate(farside_lender_served_bytes_total[5m])))
          and rate(farside_lender_busy_seconds_total[5m]) > 0.8
        for: 10m
        labels: { severity: info }
        annotations:
          summary: "{{ $labels.instance }} serves over three times the mean."
      - alert: FarsideStrangers
        expr: increase(farside_lender_rejected_connections_total[10m]) > 10
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is turning connections away: a wrong secret, damaged frames, or a scan."
      - alert: FarsideJobThrashing
        expr: rate(farside_job_thrashing_seconds_total[5m]) > 0.5
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is thrashing. Its standard error names the source line. See docs/jobs/slow-jobs.md."
