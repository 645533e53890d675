# Prometheus alert rules for one qcf relay. They expect `admin_listen` and this scrape job:
#
#   - job_name: qcf-relay
#     static_configs: [{ targets: ["127.0.0.1:8444"] }]
groups:
  - name: qcf-relay
    rules:
      - alert: QcfRelayDown
        expr: up{job="qcf-relay"} == 0
        for: 2m
        labels: { severity: page }
        annotations: { summary: "The relay does not answer on its admin port." }

      # In a crash loop, no other rule's condition need last for its `for`.
      - alert: QcfRelayRestarting
        expr: resets(qcf_relay_requests_total[1h]) > 3 or changes(up{job="qcf-relay"}[1h]) > 6
        labels: { severity: page }
        annotations: { summary: "The relay has restarted over 3 times in an hour. Its log names the cause." }

      - alert: QcfRelayIsolated
        expr: qcf_relay_servers_reachable < qcf_relay_quorum
        for: 2m
        labels: { severity: page }
        annotations: { summary: "The relay reaches only {{ $value }} servers, so clients avoid it." }

      - alert: QcfRelayOverloaded
        expr: increase(qcf_relay_refused_requests_total[5m]) + increase(qcf_relay_accept_pauses_total[5m]) > 100
        for: 15m
        labels: { severity: ticket }
        annotations: { summary: "The relay keeps refusing or delaying clients. Add cores, bandwidth or relays." }

      # Only a relay with certificate_file has this metric. Behind a web server, monitor the site's certificate.
      - alert: QcfRelayCertificateExpiring
        expr: qcf_relay_certificate_expires_in_s < 2 * 86400
        for: 10m
        labels: { severity: page }
        annotations: { summary: "The relay's certificate has under 2 days left. Renew it; the log says why new files were not loaded." }
