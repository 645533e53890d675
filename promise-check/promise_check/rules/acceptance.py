"""P10: an accepted send is delivered once and unaltered, with no further step by its sender."""

from collections import Counter
from collections.abc import Iterator

from ..history import History, has_warning
from ..period_files import ID_PREFIX_LENGTH, format_log
from ..record import Command, Disk, Json, ServerSample
from ..verdict import Verdict
from .missing_receipts import is_missing_receipt_excused


def check_acceptances(history: History, verdict: Verdict) -> None:
    """An acceptance has a quorum of signers, and its send ends saved if its sender asks."""
    outboxes = {item.profile: item for item in history.list_results("outbox")}
    for command, entry in iterate_acceptances(history):
        subject = f"the accepted record {entry['id'][:8]} of {command.profile}"
        if "signers" in entry:
            signers = set(entry["signers"]) & set(range(history.run.server_count))
            verdict.expect(
                len(signers) >= history.run.quorum,
                command.end_s,
                f"{subject} has the signers {sorted(signers)}",
            )
        if command.profile not in history.departed_profiles:
            outbox = outboxes.get(command.profile, command)
            verdict.expect(
                entry["id"] in history.saved_records
                or any(
                    is_missing_receipt_excused(history, outbox, listed)
                    for listed in outbox.output.get("entries", [])
                    if listed["id"] == entry["id"]
                ),
                command.end_s,
                f"{subject} got no receipt",
            )


def check_single_delivery(history: History, verdict: Verdict) -> None:
    check_deliveries(history, verdict, has_departed=False)


def check_departures(history: History, verdict: Verdict) -> None:
    check_deliveries(history, verdict, has_departed=True)


def check_deliveries(history: History, verdict: Verdict, has_departed: bool) -> None:
    """Each disk has the record once, and each recipient who reads last has its exact note."""
    disks = [disk for disk in history.record.select(Disk) if disk.is_final]
    counts = {
        disk.index: Counter((log, x) for log, ids in disk.logs.items() for x in ids)
        for disk in disks
    }
    inboxes = history.collect_final_inboxes()
    for command, entry in iterate_acceptances(history):
        if (command.profile in history.departed_profiles) != has_departed:
            continue
        period = entry["period"]
        key = (format_log(period, entry["mailbox"]), entry["id"][:ID_PREFIX_LENGTH])
        subject = f"the accepted record {entry['id'][:8]} of {command.profile}"
        for disk in disks:
            if period >= history.retention.get_first_required_period(disk.time_s):
                count = counts[disk.index][key]
                verdict.expect(
                    count == 1,
                    command.end_s,
                    f"server {disk.index} has {subject} {count} times",
                )
        note = command.get_option("--note") or entry["note"]
        if not (submission := history.submissions.get(note)):
            continue
        mailbox = history.find_reply_mailbox(submission)
        for profile in set(history.find_recipients(submission)) & set(inboxes):
            inbox = inboxes[profile]
            copies = [
                (message["id"], message["note"])
                for message in inbox.output["messages"]
                if message["id"] == entry["id"] or message["note"] == note
            ]
            is_excused = has_warning(inbox, period, mailbox) or not history.can_read(
                profile, submission, period
            )
            verdict.expect(
                copies == [(entry["id"], note)] or (is_excused and not copies),
                command.end_s,
                f"{profile} has {subject} {len(copies)} times, "
                f"{copies.count((entry['id'], note))} of them unaltered",
            )


def check_interrupted_sends(history: History, verdict: Verdict) -> None:
    """A send that meets a lost quorum is accepted, or else refused with its note kept."""
    outboxes = {item.profile: item for item in history.list_results("outbox")}
    delivered_notes = {message["note"] for _, message in history.iterate_messages()}
    for send in history.list_results("send"):
        if send.profile not in outboxes or not any(
            outage.overlaps(send.start_s, send.end_s)
            for outage in history.timeline.outages
        ):
            continue
        outbox, note = outboxes[send.profile], send.get_option("--note")
        is_sent = any(
            entry["id"] == send.output["id"]
            and (
                entry["outcome"] == "saved"
                or (
                    entry["outcome"] == "unknown"
                    and is_missing_receipt_excused(history, outbox, entry)
                )
            )
            for entry in outbox.output["entries"]
        )
        refused = [x for x in outbox.output["entries"] if x["outcome"] == "refused"]
        is_kept = any(x["note"] == note for x in (*outbox.output["drafts"], *refused))
        is_delivered = note in delivered_notes
        verdict.expect(
            is_sent != is_kept
            and not (is_kept and (send.output["is_accepted"] or is_delivered)),
            send.end_s,
            f"{send.describe()} met an outage, and ends with is_sent {is_sent}, "
            f"is_kept {is_kept} and is_delivered {is_delivered}",
        )


def check_batches(history: History, verdict: Verdict) -> None:
    """Once the sends have ended, every honest server finishes all batches."""
    last_samples = {sample.index: sample for sample in list_honest_samples(history)}
    for index in history.timeline.final_honest_servers & set(last_samples):
        sample = last_samples[index]
        verdict.expect(
            not sample.unfinished_batch_count,
            sample.time_s,
            f"server {sample.index} ends with {sample.unfinished_batch_count} unfinished batches",
        )


def check_blame(history: History, verdict: Verdict) -> None:
    """No honest server attributes an invalid proof to an honest one."""
    blamed_servers: set[int] = set()
    for sample in list_honest_samples(history):
        blamed_servers.update(sample.blamed_servers)
        honest = set(sample.blamed_servers) - history.timeline.byzantine_servers
        verdict.expect(
            not honest,
            sample.time_s,
            f"server {sample.index} blames the honest servers {sorted(honest)}",
        )
    if blamed_servers:
        verdict.notes.append(f"servers {sorted(blamed_servers)} were blamed")


def list_honest_samples(history: History) -> list[ServerSample]:
    return [
        sample
        for sample in history.record.select(ServerSample)
        if sample.state
        and not history.timeline.is_byzantine(sample.index, sample.time_s)
    ]


def iterate_acceptances(history: History) -> Iterator[tuple[Command, Json]]:
    """Yields the first output that calls each record accepted."""
    seen_ids: set[str] = set()
    for command, entry in history.iterate_outcomes():
        if entry["is_accepted"] and entry["id"] not in seen_ids:
            seen_ids.add(entry["id"])
            yield command, entry
