"""Tests with promtool that each alert fires on its fault, and on nothing else.

Series use promtool's notation, with one sample a minute: Prometheus's default interval.
"""

import json
import re
import subprocess
import tempfile
from pathlib import Path

RULE_FILES = sorted(Path(__file__).resolve().parent.glob("*alerts.example.yml"))
DAY_MINUTES = 24 * 60

# `{n}` stands for the length of a test. The values include what a healthy network shows now and then.
HEALTHY_SERIES = {
    'up{job="qcf"}': "1x5 0 1x{n}",
    "qcf_state_active": "1x5 stale _x3 1x{n}",
    "qcf_height": "0+60x5 stale 420+60x{n}",
    "qcf_peer_messages_total": "0+900x5 stale 0+900x9 0+900x{n}",
    "qcf_peers_heard": "36x{n}",
    "qcf_quorum": "27x{n}",
    "qcf_server_count": "40x{n}",
    "qcf_checkpoint_age_ms": "500x20 9000 500x{n}",
    "qcf_is_clock_wrong": "0x{n}",
    "qcf_blocked_peers_total": "0x{n}",
    "qcf_storage_damaged_extents": "0x{n}",
    "qcf_storage_damage_found_total": "0x{n}",
    "qcf_storage_block_log_damage_total": "0x{n}",
    "qcf_storage_available_bytes": "50000000000x{n}",
    "qcf_storage_scrub_passes_total": "0x1440 1x1440 2x1440 3x{n}",
    "qcf_mail_sent_total": "0+2x{n}",
    "qcf_mail_refused_total": "0+1x{n}",
    "qcf_mail_retried_total": "0+5x{n}",
    "qcf_mail_pending": "3x{n}",
    "qcf_mail_expired_total": "0x{n}",
    "qcf_mail_overflowed_total": "0x{n}",
    "qcf_is_cover_failing": "0x10 1x5 0x{n}",
    "qcf_mixing_envelopes": "0 400x{n}",
    "qcf_mixing_is_backlog_full": "0x{n}",
    "qcf_mixing_oldest_batch_age_ms": "0+60000x15 0x20 9000000 0x{n}",
    "qcf_mixing_key_age_ms": "_x3 0+60000x65 600000x{n}",
    "qcf_mixing_unusable_key_count": "0x10 1x2 0x{n}",
    "qcf_mixing_faulty_server_count": "0x{n}",
    # The faulty server has left the roster.
    "qcf_mixing_invalid_proofs_total": "1x{n}",
    "qcf_growth_hot_mailbox_count": "0x10 1x2 0x{n}",
    "qcf_registrations_total": "0+2x{n}",
    "qcf_mailbox_count": "1x{n}",
    'up{job="qcf-relay"}': "1x5 0 1x{n}",
    "qcf_relay_requests_total": "0+900x5 stale 0+900x9 0+900x{n}",
    "qcf_relay_servers_reachable": "36x{n}",
    "qcf_relay_quorum": "27x{n}",
    "qcf_relay_refused_requests_total": "0x10 5000x{n}",
    "qcf_relay_accept_pauses_total": "0x{n}",
    "qcf_relay_certificate_expires_in_s": "2592000-60x{n}",
}

# Each alert, with the series that differ from the healthy ones.
FAULTS = [
    ("QcfServerDown", {'up{job="qcf"}': "1x5 0x{n}"}),
    # A crash loop in which every scrape succeeds, and one in which no two in a row fail.
    ("QcfServerRestarting", {"qcf_peer_messages_total": "300 100 " * 30}),
    ("QcfServerRestarting", {'up{job="qcf"}': "1 1 0 " * 21}),
    ("QcfServerRecovering", {"qcf_state_active": "1x5 stale"}),
    ("QcfNoNewBlocks", {"qcf_height": "0+60x5 300x{n}"}),
    ("QcfFewSpareServers", {"qcf_peers_heard": "30x{n}"}),
    ("QcfClockSkew", {"qcf_checkpoint_age_ms": "-2500x{n}"}),
    ("QcfClockWrong", {"qcf_is_clock_wrong": "1x{n}"}),
    ("QcfPeerBlocked", {"qcf_blocked_peers_total": "0x5 1x{n}"}),
    ("QcfDamageNotRepaired", {"qcf_storage_damaged_extents": "1x{n}"}),
    ("QcfDamageFound", {"qcf_storage_damage_found_total": "0x5 1x{n}"}),
    # The damage is found at the start, before the first scrape.
    ("QcfDamageFound", {"qcf_storage_damage_found_total": "1x{n}"}),
    ("QcfDamageFound", {"qcf_storage_block_log_damage_total": "1x{n}"}),
    ("QcfDiskLow", {"qcf_storage_available_bytes": "1000000000x{n}"}),
    ("QcfScrubStalled", {"qcf_storage_scrub_passes_total": "1x{n}"}),
    ("QcfChallengeMailsLost", {"qcf_mail_expired_total": "0x5 1x{n}"}),
    ("QcfChallengeMailsLost", {"qcf_mail_overflowed_total": "0x5 1x{n}"}),
    (
        "QcfChallengeMailsRefused",
        {"qcf_mail_sent_total": "7x{n}", "qcf_mail_pending": "0x{n}"},
    ),
    (
        "QcfChallengeMailsDelayed",
        {"qcf_mail_sent_total": "7x{n}", "qcf_mail_refused_total": "0x{n}"},
    ),
    ("QcfCoverStopped", {"qcf_is_cover_failing": "1x{n}"}),
    ("QcfBatchLate", {"qcf_mixing_oldest_batch_age_ms": "0+60000x{n}"}),
    ("QcfMixingBacklogFull", {"qcf_mixing_is_backlog_full": "0x5 1x{n}"}),
    ("QcfMixingKeyOld", {"qcf_mixing_key_age_ms": "9000000+60000x{n}"}),
    ("QcfMixingKeyMissing", {"qcf_mixing_key_age_ms": "0x5 stale"}),
    ("QcfMixingKeyUnusable", {"qcf_mixing_unusable_key_count": "0x5 1x{n}"}),
    ("QcfInvalidProof", {"qcf_mixing_faulty_server_count": "0x5 1x{n}"}),
    # The witness has restarted since.
    (
        "QcfInvalidProof",
        {
            "qcf_mixing_faulty_server_count": "1x{n}",
            "qcf_mixing_invalid_proofs_total": "0x{n}",
        },
    ),
    ("QcfHotMailbox", {"qcf_growth_hot_mailbox_count": "0x5 2x{n}"}),
    ("QcfTooFewUsersPerMailbox", {"qcf_mailbox_count": "2048x{n}"}),
    ("QcfRelayDown", {'up{job="qcf-relay"}': "1x5 0x{n}"}),
    ("QcfRelayRestarting", {"qcf_relay_requests_total": "300 100 " * 30}),
    ("QcfRelayRestarting", {'up{job="qcf-relay"}': "1 1 0 " * 21}),
    ("QcfRelayIsolated", {"qcf_relay_servers_reachable": "26x{n}"}),
    ("QcfRelayOverloaded", {"qcf_relay_refused_requests_total": "0+100x{n}"}),
    (
        "QcfRelayCertificateExpiring",
        {"qcf_relay_certificate_expires_in_s": "86400-60x{n}"},
    ),
]
LONG_TESTS = {None, "QcfScrubStalled", "QcfTooFewUsersPerMailbox"}


def add_job_label(name: str) -> str:
    match = re.match("qcf(_relay)?(?=_)", name)
    return f'{name}{{job="{match[0].replace("_", "-")}"}}' if match else name


def build_test(alert: str | None, faulty_series: dict[str, str]) -> dict[str, object]:
    """Expects that `alert`, if any, is the only one that ever fires."""
    minutes = 3 * DAY_MINUTES if alert in LONG_TESTS else 60
    fired = f'max_over_time(ALERTS{{alertstate="firing"}}[{minutes}m])'
    expected = [{"labels": f'{{alertname="{alert}"}}', "value": 1}] if alert else []
    return {
        "interval": "1m",
        "input_series": [
            {"series": add_job_label(name), "values": values.format(n=minutes)}
            for name, values in (HEALTHY_SERIES | faulty_series).items()
        ],
        "promql_expr_test": [
            {
                "expr": f"max by (alertname) ({fired})",
                "eval_time": f"{minutes}m",
                "exp_samples": expected,
            }
        ],
    }


def run_tests() -> None:
    rules = "".join(path.read_text() for path in RULE_FILES)
    untested = set(re.findall(r"alert: (\w+)", rules)) - {alert for alert, _ in FAULTS}
    assert not untested, f"FAULTS has no entry for {untested}"
    tests = [build_test(None, {})] + [build_test(*fault) for fault in FAULTS]
    with tempfile.NamedTemporaryFile("w", suffix=".yml") as file:
        json.dump({"rule_files": list(map(str, RULE_FILES)), "tests": tests}, file)
        file.flush()
        subprocess.run(["promtool", "test", "rules", file.name], check=True)


if __name__ == "__main__":
    run_tests()
