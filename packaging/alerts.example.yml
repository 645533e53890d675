# Prometheus alert rules for one qcf server. They expect this scrape job:
#
#   - job_name: qcf
#     static_configs: [{ targets: ["127.0.0.1:7403"] }]
groups:
  - name: qcf
    rules:
      - alert: QcfServerDown
        expr: up{job="qcf"} == 0
        for: 1m
        labels: { severity: page }
        annotations: { summary: "The server does not answer on its admin port." }

      # In a crash loop, no other rule's condition need last for its `for`.
      - alert: QcfServerRestarting
        expr: resets(qcf_peer_messages_total[1h]) > 3 or changes(up{job="qcf"}[1h]) > 6
        labels: { severity: page }
        annotations: { summary: "The server has restarted over 3 times in an hour. Its log names the cause." }

      - alert: QcfServerRecovering
        expr: up{job="qcf"} == 1 unless qcf_state_active
        for: 10m
        labels: { severity: page }
        annotations: { summary: "The server has not caught up, and counts as faulty." }

      - alert: QcfNoNewBlocks
        expr: changes(qcf_height[4m]) == 0
        for: 2m
        labels: { severity: page }
        annotations: { summary: "The server is cut off, or the network has no quorum." }

      - alert: QcfFewSpareServers
        expr: qcf_peers_heard + 1 - qcf_quorum < (qcf_server_count - qcf_quorum) / 2
        for: 5m
        labels: { severity: page }
        annotations: { summary: "The network can take only {{ $value }} more failures." }

      - alert: QcfClockSkew
        expr: abs(quantile_over_time(0.5, qcf_checkpoint_age_ms[10m])) > 2000
        for: 10m
        labels: { severity: ticket }
        annotations: { summary: "The clock is skewed, or the server lags. Run qcf server check." }

      - alert: QcfClockWrong
        expr: qcf_is_clock_wrong == 1
        for: 1m
        labels: { severity: page }
        annotations: { summary: "The clock is over 3 s from the other servers' clocks." }

      - alert: QcfPeerBlocked
        expr: increase(qcf_blocked_peers_total[1h]) > 0
        labels: { severity: ticket }
        annotations: { summary: "A peer broke the protocol. The log names it; tell the other operators." }

      - alert: QcfDamageNotRepaired
        expr: qcf_storage_damaged_extents > 0
        for: 10m
        labels: { severity: page }
        annotations: { summary: "No peer has supplied a copy of damaged records." }

      - alert: QcfDamageFound
        expr: qcf_storage_damage_found_total + qcf_storage_block_log_damage_total > 0
        labels: { severity: ticket }
        annotations: { summary: "The server has found damaged data since its start, and repairs it. Check the disk." }

      - alert: QcfDiskLow
        expr: qcf_storage_available_bytes < 5e9
        for: 10m
        labels: { severity: ticket }
        annotations: { summary: "The data directory has under 5 GB free." }

      - alert: QcfScrubStalled
        expr: increase(qcf_storage_scrub_passes_total[2d]) == 0
        for: 2d
        labels: { severity: ticket }
        annotations: { summary: "The scrub has not finished a pass in two days." }

      - alert: QcfChallengeMailsLost
        expr: increase(qcf_mail_expired_total[1h]) + increase(qcf_mail_overflowed_total[1h]) > 0
        labels: { severity: ticket }
        annotations: { summary: "The SMTP relay does not accept challenge mails." }

      # A relay may also refuse single mails, to addresses that do not exist.
      - alert: QcfChallengeMailsRefused
        expr: increase(qcf_mail_refused_total[1h]) > 4 * increase(qcf_mail_sent_total[1h])
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "The SMTP relay refuses most challenge mails. Run qcf server check." }

      - alert: QcfChallengeMailsDelayed
        expr: qcf_mail_pending > 0 and increase(qcf_mail_sent_total[5m]) == 0
        for: 15m
        labels: { severity: ticket }
        annotations: { summary: "The SMTP relay is unreachable or defers every mail. Run qcf server check." }

      - alert: QcfCoverStopped
        expr: qcf_is_cover_failing == 1
        for: 15m
        labels: { severity: ticket }
        annotations: { summary: "The last cover record was not saved. Check the relays with qcf status." }

      # These six stay silent in a network whose servers do not mix.
      - alert: QcfBatchLate
        expr: qcf_mixing_oldest_batch_age_ms > 30 * 60 * 1000
        for: 5m
        labels: { severity: page }
        annotations: { summary: "A batch closed over 30 minutes ago and is not delivered. Run qcf status." }

      - alert: QcfMixingBacklogFull
        expr: max_over_time(qcf_mixing_is_backlog_full[5m]) == 1
        labels: { severity: page }
        annotations: { summary: "Sends arrive faster than the servers mix them, so some are refused." }

      - alert: QcfMixingKeyOld
        expr: qcf_mixing_key_age_ms > 3 * 3600 * 1000
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "The servers have generated no mixing key for three hours." }

      - alert: QcfMixingKeyMissing
        expr: qcf_mixing_envelopes unless qcf_mixing_key_age_ms
        for: 10m
        labels: { severity: page }
        annotations: { summary: "The servers have no mixing key, so every send is refused." }

      - alert: QcfMixingKeyUnusable
        expr: qcf_mixing_unusable_key_count > 0
        for: 5m
        labels: { severity: page }
        annotations: { summary: "A mixing key has too few holders, so sends are refused. qcf status names it; see A lost mixing key." }

      - alert: QcfInvalidProof
        expr: qcf_mixing_faulty_server_count > 0
        labels: { severity: page }
        annotations: { summary: "A server has voted twice or signed an invalid proof. mixing.faults in /status names it." }

      - alert: QcfHotMailbox
        expr: qcf_growth_hot_mailbox_count > 0
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "{{ $value }} mailboxes grow three times as fast as the median. qcf status names them; see When a mailbox is hot." }

      # A registration lasts five to six periods. Prometheus must retain data for that long.
      - alert: QcfTooFewUsersPerMailbox
        expr: increase(qcf_registrations_total[180d]) / qcf_mailbox_count < 900
        for: 1d
        labels: { severity: ticket }
        annotations: { summary: "A mailbox has about {{ $value }} users. Propose fewer mailbox bits." }
