# Prometheus alert rules for one qcf mix. They expect this scrape job:
#
#   - job_name: qcf-mix
#     static_configs: [{ targets: ["127.0.0.1:7411"] }]
groups:
  - name: qcf-mix
    rules:
      - alert: QcfMixDown
        expr: up{job="qcf-mix"} unless qcf_mix_state_active
        for: 5m
        labels: { severity: page }
        annotations: { summary: "The mix makes no offers, or confirms none as an exit. The slots that it holds expire an hour after their end." }

      # In a crash loop, no other rule's condition need last for its `for`.
      - alert: QcfMixRestarting
        expr: resets(qcf_mix_releases_total[1h]) > 3 or changes(up{job="qcf-mix"}[1h]) > 6
        labels: { severity: page }
        annotations: { summary: "The mix has restarted over 3 times in an hour. Its log names the cause." }

      - alert: QcfMixBlockedExit
        expr: qcf_mix_blocked_exits > 0
        for: 5m
        labels: { severity: page }
        annotations: { summary: "The link to an exit passes only small calls, so this entry offers no slot with it. The log names it." }

      - alert: QcfMixBacklog
        expr: qcf_mix_backlog_age_ms > 300000
        labels: { severity: page }
        annotations: { summary: "A slot has no answers 5 minutes after its end. Check its other mix and the servers." }

      # After a long outage, a mix counts its losses before the first scrape.
      - alert: QcfMixLostSends
        expr: >-
          increase(qcf_mix_lost_batches_total[1h]) + increase(qcf_mix_expired_records_total[1h]) > 0
          or (qcf_mix_lost_batches_total + qcf_mix_expired_records_total > 0 unless qcf_mix_lost_batches_total offset 1h)
        labels: { severity: ticket }
        annotations: { summary: "Some sends of a slot will stay unknown." }

      - alert: QcfMixExitDropsRecords
        expr: increase(qcf_mix_incomplete_batches_total[1h]) > 0
        labels: { severity: page }
        annotations: { summary: "An exit returned no receipt for a record of this entry. Unless the servers had an outage, it drops records. The log names it." }
