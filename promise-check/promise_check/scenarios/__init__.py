"""The scenarios. Each applies its faults while the common workload runs."""

from functools import partial

from ..scenario import Scenario
from . import (
    batches,
    byzantine,
    codenames,
    crashes,
    damage,
    double_faults,
    links,
    partitions,
    periods,
    revocation,
    roster,
    seizure,
    syncs,
)

REFERENCE_USER_COUNT = 2_000_000
OUTAGE_RULES = ("outage", "stale", "recovery", "interrupted")
BYZANTINE_RULES = ("growth", "lies")
REVOCATION_RULES = ("revoked_reads", "revoked_status", "revoked_names", "lies")

SCENARIOS = {
    scenario.name: scenario
    for scenario in (
        Scenario(
            "short",
            crashes.apply_one_of_each,
            4,
            ("recovery", "complete", "interrupted"),
        ),
        Scenario("crashes", crashes.apply_tolerated_faults, 7, ("recovery", "sizes")),
        Scenario("outages", crashes.apply_outages, 10, (*OUTAGE_RULES, "timeouts")),
        Scenario("batches", batches.apply_stage_faults, 7, ("recovery", "interrupted")),
        Scenario("keys", batches.apply_key_faults, 7, ("recovery",)),
        Scenario(
            "long_outage",
            batches.apply_long_outage,
            4,
            OUTAGE_RULES,
            user_count=1000,
            period_s=periods.PERIOD_S,
        ),
        Scenario(
            "partitions", partitions.apply_partitions, 7, (*OUTAGE_RULES, "timeouts")
        ),
        Scenario("damage", damage.flip_bits, 4, ("recovery",)),
        Scenario(
            "periods",
            periods.apply_rollovers,
            4,
            ("warnings", "expiry", "devices", "recovery"),
            user_count=1000,
            period_s=periods.PERIOD_S,
        ),
        Scenario("roster", roster.replace_roster, 7, ("recovery", "proxy")),
        Scenario("reshare", roster.reshare_beside_faults, 7, ("recovery",)),
        Scenario("links", links.use_slow_links, 4, ("proxy",)),
        Scenario("codenames", codenames.restore_threads, 4, ("restore", "recovery")),
        Scenario("syncs", syncs.queue_notes, 7, ("queue", "sync_shape", "proxy")),
        Scenario(
            "revocation", revocation.revoke_devices, 7, (*REVOCATION_RULES, "recovery")
        ),
        Scenario("lies", byzantine.apply_lying_modes, 7, (*BYZANTINE_RULES, "blocks")),
        Scenario("mixing_lies", byzantine.apply_mixing_modes, 7, BYZANTINE_RULES),
        Scenario(
            "recovery",
            byzantine.recover_beside_byzantine_servers,
            7,
            (*BYZANTINE_RULES, "recovery"),
        ),
        *(
            Scenario(
                mode,
                partial(byzantine.apply_hostile_mode, mode),
                7,
                (*BYZANTINE_RULES, "recovery"),
                REFERENCE_USER_COUNT,
                record_difficulty=byzantine.FREE_RECORD_DIFFICULTY,
            )
            for mode in byzantine.HOSTILE_MODES
        ),
        Scenario(
            "seizure",
            seizure.replace_liars_and_revoke,
            40,
            (*REVOCATION_RULES, "growth", "recovery"),
            slot_s=10,
        ),
        Scenario(
            "double_faults",
            double_faults.apply_pairs,
            40,
            (*BYZANTINE_RULES, *OUTAGE_RULES, "proxy"),
            slot_s=10,
        ),
    )
}
