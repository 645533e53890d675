"""Tests of the Python bindings on the local cluster in CLUSTER_DIRECTORY."""

# UniFFI attaches the variants of QcfError at run time, where mypy does not see them.
# mypy: disable-error-code="attr-defined"

import asyncio
import contextlib
import gc
import os
import socket
import subprocess
import sys
import tempfile
import time
import unittest
from collections.abc import AsyncIterator, Awaitable
from pathlib import Path

import qcf

CLUSTER_DIRECTORY = Path(os.environ["CLUSTER_DIRECTORY"])
NETWORK_TOML = (CLUSTER_DIRECTORY / "network.toml").read_text()
NOTE = "Grüße \0 \U0001f5de\nsecond line"
# Only a failing test waits this long.
TIMEOUT_S = 120
UNIFFI_POLL_READY = 0


class RegisterRecorder(qcf.RegisterListener):
    def __init__(self) -> None:
        self.events: list[qcf.RegisterProgress] = []

    def on_email(self, email: qcf.ProofEmail) -> None:
        raise AssertionError("the challenge proof needs no email")

    def on_progress(self, progress: qcf.RegisterProgress) -> None:
        self.events.append(progress)


class FetchRecorder(qcf.FetchListener):
    def __init__(self) -> None:
        self.events: list[qcf.FetchProgress] = []

    def on_progress(self, progress: qcf.FetchProgress) -> None:
        self.events.append(progress)


class MessageRecorder(qcf.MessageListener):
    def __init__(self) -> None:
        self.messages: list[qcf.Message] = []

    def on_messages(self, messages: list[qcf.Message]) -> None:
        self.messages += messages


class SendRecorder(qcf.SendListener):
    def __init__(self) -> None:
        self.events: list[qcf.SendProgress] = []

    def on_progress(self, progress: qcf.SendProgress, description: str) -> None:
        self.events.append(progress)


class WatchQueue(qcf.WatchListener):
    def __init__(self) -> None:
        self.loop = asyncio.get_running_loop()
        self.messages: asyncio.Queue[qcf.Message] = asyncio.Queue()

    def on_messages(self, messages: list[qcf.Message]) -> None:
        for message in messages:
            self.loop.call_soon_threadsafe(self.messages.put_nowait, message)

    def on_fetched(self, report: qcf.FetchReport) -> None:
        pass

    def on_unreachable(self, request_id: str | None, reason: str) -> None:
        pass


class BindingsTest(unittest.IsolatedAsyncioTestCase):
    def setUp(self) -> None:
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory()))

    async def open_client(
        self, name: str, passphrase: str | None = None, proxy: str | None = None
    ) -> qcf.Client:
        config = qcf.ClientConfig(
            network_toml=NETWORK_TOML,
            profile_directory=str(self.directory / name),
            passphrase=passphrase,
            socks5_proxy=None if "://" in (proxy or "") else proxy,
            proxy_url=proxy if "://" in (proxy or "") else None,
        )
        return await qcf.Client.open(config)

    async def register_client(self, address: str) -> qcf.Client:
        client, recorder = await self.open_client(address), RegisterRecorder()
        proof = qcf.Proof.MAILDIR(str(CLUSTER_DIRECTORY / "mail" / address))
        registration = await client.register_address(address, proof, recorder)
        self.assertGreaterEqual(
            registration.valid_share_count, recorder.events[-1].quorum
        )
        self.assertEqual(await client.get_address(), address)
        return client

    @contextlib.asynccontextmanager
    async def suspend_at_last_await(
        self, call: Awaitable[object]
    ) -> AsyncIterator[None]:
        """Steps `call` like a task until its result is ready, and cancels it on exit."""
        steps = call.__await__()
        while True:
            future = next(steps)
            await asyncio.wait([future])
            if future.result() == UNIFFI_POLL_READY:
                break
        yield
        with self.assertRaises(asyncio.CancelledError):
            steps.throw(asyncio.CancelledError())

    async def cancel_at_last_await(self, call: Awaitable[object]) -> None:
        async with self.suspend_at_last_await(call):
            pass

    async def test_shared_files_register(self) -> None:
        address, recorder = "fay@news.example", RegisterRecorder()
        client = await self.open_client(address)
        with self.assertRaises(qcf.QcfError.CodesMissing):
            await client.register_address(address, qcf.Proof.SHARED_FILES([]), recorder)
        directory = CLUSTER_DIRECTORY / "mail" / address / "new"
        async with asyncio.timeout(TIMEOUT_S):
            while len(list(directory.glob("*"))) < recorder.events[-1].quorum:
                await asyncio.sleep(0.05)
        proof = qcf.Proof.SHARED_FILES(
            [path.read_bytes() for path in directory.iterdir()]
        )
        await client.register_address(address, proof, recorder)
        self.assertEqual(await client.get_address(), address)

    async def test_revocation_cuts_off_the_other_device(self) -> None:
        address = "rey@news.example"
        phone, laptop = await self.open_client("rey-1"), await self.open_client("rey-2")
        proof = qcf.Proof.MAILDIR(str(CLUSTER_DIRECTORY / "mail" / address))
        await phone.register_address(address, proof, RegisterRecorder())
        self.assertIn("secure your email", qcf.get_revocation_warning())
        await laptop.register_address(
            address, proof, RegisterRecorder(), revoke_others=True
        )
        for client in (phone, laptop):
            await client.fetch()
        status = (await phone.get_completeness()).key_status
        self.assertIsInstance(status, qcf.KeyStatus.REVOKED)
        devices = await laptop.list_devices()
        self.assertEqual([device.is_revoked for device in devices], [False, True])

    async def test_imap_login_fails_before_any_mail_is_requested(self) -> None:
        async def refuse_logins(
            reader: asyncio.StreamReader, writer: asyncio.StreamWriter
        ) -> None:
            writer.write(b"* OK ready\r\n")
            while line := await reader.readline():
                writer.write(line.split()[0] + b" NO refused\r\n")
            writer.close()

        address = "gil@news.example"
        client = await self.open_client(address)
        async with await asyncio.start_server(refuse_logins, "127.0.0.1") as server:
            account = qcf.ImapAccount(
                host="127.0.0.1",
                port=server.sockets[0].getsockname()[1],
                tls=qcf.ImapTls.PLAINTEXT,
                username=address,
                credential=qcf.ImapCredential.TOKEN("expired"),
            )
            with self.assertRaisesRegex(qcf.QcfError.InvalidInput, "OAuth token"):
                await client.register_address(
                    address, qcf.Proof.IMAP(account), RegisterRecorder()
                )
        self.assertFalse((CLUSTER_DIRECTORY / "mail" / address).exists())

    async def test_request_and_reply_share_a_session_key(self) -> None:
        reporter = await self.register_client("ada@news.example")
        source = await self.open_client("source")
        sent = await source.send(" Ada@News.Example ", NOTE)
        self.assertEqual(sent.outcome, qcf.Outcome.SAVED)

        recorder, shown = FetchRecorder(), MessageRecorder()
        report = await reporter.fetch(listener=recorder, message_listener=shown)
        self.assertEqual(shown.messages, report.messages)
        self.assertTrue(report.is_fresh)
        self.assertGreaterEqual(recorder.events[-1].decrypted_count, 2)
        notice, request = report.messages
        self.assertTrue(notice.kind.is_notice())
        self.assertEqual((request.id, request.note), (sent.id, NOTE))

        replied = await reporter.reply(request.id, "Go on.")
        (reply,) = (await source.fetch(request_id=request.id)).messages
        assert replied.session_key is not None
        self.assertEqual(
            reply.kind, qcf.MessageKind.REPLY(request.id, replied.session_key)
        )

        words = await source.get_codename()
        self.assertEqual(await source.back_up_requests(), [])
        await qcf.wipe_profile(str(self.directory / "source"))
        config = qcf.ClientConfig(network_toml=NETWORK_TOML, profile_directory=None)
        restored = await qcf.Client.open(config)
        await restored.restore_requests("ada@news.example", words)
        self.assertEqual((await restored.list_restored_requests())[0].note, NOTE)
        self.assertEqual(await restored.get_thread_id(request.id), request.thread_id)
        self.assertEqual((await restored.fetch()).messages, [reply])
        self.assertEqual(len(await restored.list_thread(request.thread_id or "")), 2)
        self.assertTrue((await reporter.list_devices())[0].is_this_profile)

        page = await reporter.list_inbox(max_count=1)
        request.is_read = request.is_answered = True
        self.assertEqual((page.messages, page.total_count), ([request], 2))
        page = await reporter.list_inbox(filter=qcf.InboxFilter(search_text="SECOND"))
        self.assertEqual((page.messages, page.unread_count), ([request], 1))
        await reporter.mark_messages([request.id], False)
        page = await reporter.list_inbox(filter=qcf.InboxFilter(is_read=True))
        self.assertEqual(page.total_count, 0)
        await reporter.check_integrity()
        earlier, notice.is_read = qcf.InboxFilter(newest_id=notice.id), True
        self.assertEqual(await reporter.mark_selected_messages(earlier, True), 1)
        await reporter.delete_selected_messages(qcf.InboxFilter(is_read=False))
        self.assertEqual((await reporter.list_inbox()).messages, [notice])

    async def test_fetch_reads_every_mailbox_and_sync_those_that_are_due(self) -> None:
        reporter = await self.register_client("di@news.example")
        sent = await reporter.send("di@news.example", "Anonymous")
        assert sent.id is not None
        page = await reporter.list_inbox()
        # The own mailbox, the reply mailbox and, after a registration, the notice archive.
        self.assertEqual(page.completeness.unchecked_mailbox_count, 3)
        report = await reporter.sync()
        self.assertTrue(report.is_fresh)
        self.assertGreater(report.completeness.next_sync_ms or 0, report.time_ms)
        self.assertEqual(
            [(it.request_id, it.state) for it in report.completeness.mailboxes],
            [(None, qcf.MailboxState.CHECKED), (sent.id, qcf.MailboxState.CHECKED)],
        )

        await reporter.reply(sent.id, "Answer")
        self.assertEqual((await reporter.sync()).messages, [])
        report = await reporter.fetch()
        self.assertEqual((report.is_fresh, report.messages[0].note), (True, "Answer"))
        self.assertTrue((await reporter.get_completeness()).is_complete)
        self.assertEqual((await reporter.list_outbox())[0].note, "Anonymous")
        with self.assertRaisesRegex(qcf.QcfError.InvalidInput, "no warning"):
            await reporter.dismiss_warning(sent.id)

    async def test_receipt_verifies_unless_it_is_altered(self) -> None:
        source = await self.open_client("source")
        receipt = (await source.send("nobody@news.example", "")).receipt
        assert receipt is not None
        self.assertEqual(qcf.verify_receipt(NETWORK_TOML, receipt.encoded), receipt)
        self.assertEqual(await source.get_receipt(receipt.id), receipt)
        (entry,) = await source.resolve_outbox()
        self.assertEqual((entry.id, entry.outcome), (receipt.id, qcf.Outcome.SAVED))
        altered = receipt.encoded[:-1] + bytes([receipt.encoded[-1] ^ 1])
        with self.assertRaises(qcf.QcfError.InvalidReceipt):
            qcf.verify_receipt(NETWORK_TOML, altered)

    async def test_fetch_without_time_budget_left_is_not_fresh(self) -> None:
        reporter = await self.register_client("bo@news.example")
        try:
            self.assertFalse((await reporter.fetch(time_budget_ms=0)).is_fresh)
        except qcf.QcfError.Unreachable:
            pass  # The budget ended before the first checkpoint.
        self.assertTrue((await reporter.fetch()).is_fresh)
        self.assertEqual((await reporter.list_inbox()).total_count, 1)

    async def test_fetch_that_is_cancelled_at_its_last_await_loses_no_listing(
        self,
    ) -> None:
        address = "last-await@news.example"
        reporter = await self.register_client(address)
        await reporter.fetch()
        await reporter.send_named(address, "Named")
        await self.cancel_at_last_await(reporter.fetch())
        await self.cancel_at_last_await(reporter.sync())
        other_client = await self.open_client(address)
        messages = (await other_client.fetch()).messages
        self.assertEqual([message.note for message in messages], ["Named"])
        self.assertEqual((await reporter.fetch()).messages, [])

    async def test_secret_change_that_is_cancelled_at_its_last_await_is_undone(
        self,
    ) -> None:
        client = await self.open_client("encrypted", passphrase="first")
        await self.cancel_at_last_await(client.set_passphrase("second"))
        await self.cancel_at_last_await(client.set_profile_key(bytes(32)))
        await self.open_client("encrypted", passphrase="first")

    async def test_failed_undo_of_a_secret_change_is_reported_and_repeated(
        self,
    ) -> None:
        client = await self.open_client("encrypted", passphrase="first")
        journal_path = self.directory / "encrypted" / "profile.db-journal"
        for call in (
            client.wait_for_secret_undo,
            client.list_drafts,
            client.resolve_outbox,
            client.get_codename,
            lambda: client.set_passphrase("first"),
        ):
            async with self.suspend_at_last_await(client.set_passphrase("second")):
                # SQLite cannot create its journal, so every write fails.
                journal_path.mkdir()
            with self.assertRaisesRegex(qcf.QcfError.Storage, "has not been undone"):
                await call()
            journal_path.rmdir()
            await call()
            await self.open_client("encrypted", passphrase="first")

    def test_secret_change_is_refused_without_space_for_its_undo(self) -> None:
        # The change fits into 600 kB, and the journal of its undo does not.
        mount = 'mount -t tmpfs -o size=600k,mode=700 none "$0" && exec "$@"'
        prefix = ["unshare", "--map-root-user", "--mount", "sh", "-c", mount]
        prefix.append(str(self.directory))
        if subprocess.call([*prefix, "true"]) != 0:
            self.skipTest("this user cannot create a mount namespace")
        script = Path(__file__).with_name("change_key_on_small_disk.py")
        command = [*prefix, sys.executable, str(script), str(self.directory)]
        output = subprocess.check_output(command, timeout=TIMEOUT_S)
        self.assertIn(b"kB of free disk space", output)

    async def test_closing_a_client_does_not_repeat_a_failed_undo(self) -> None:
        client = await self.open_client("encrypted", passphrase="first")
        journal_path = self.directory / "encrypted" / "profile.db-journal"
        async with self.suspend_at_last_await(client.set_passphrase("second")):
            journal_path.mkdir()
        journal_path.rmdir()
        del client
        gc.collect()
        await self.open_client("encrypted", passphrase="second")

    async def test_cancelled_secret_change_does_not_undo_a_later_one(self) -> None:
        client = await self.open_client("encrypted", passphrase="first")
        async with self.suspend_at_last_await(client.set_passphrase("second")):
            change = asyncio.create_task(client.set_passphrase("third"))
            await asyncio.wait([change], timeout=3)
        await change
        await self.open_client("encrypted", passphrase="third")

    async def test_watch_delivers_until_it_is_cancelled(self) -> None:
        reporter, queue = await self.register_client("cy@news.example"), WatchQueue()
        watch = asyncio.create_task(reporter.watch(queue, mean_interval_ms=100))
        await reporter.send_named("cy@news.example", "Named")
        async with asyncio.timeout(TIMEOUT_S):
            while (message := await queue.messages.get()).kind.is_notice():
                pass
        self.assertEqual(message.kind, qcf.MessageKind.REQUEST("cy@news.example"))
        reporter.cancel_pending_calls()
        with self.assertRaises(qcf.QcfError.Cancelled):
            await watch
        self.assertTrue((await reporter.fetch()).is_fresh)

    async def test_sender_who_imitates_another_has_a_warning(self) -> None:
        address = "h\u0251l@news.example"
        reporter = await self.register_client(address)
        await reporter.send_named(address, "Named")
        notice, request = (await reporter.fetch()).messages
        self.assertIsNone(notice.sender_warning)
        self.assertIn("U+0251", request.sender_warning or "")

    async def test_cancelling_a_task_closes_its_connections(self) -> None:
        loop = asyncio.get_running_loop()
        silent_proxy = self.enterContext(socket.create_server(("127.0.0.1", 0)))
        silent_proxy.setblocking(False)
        proxy = f"127.0.0.1:{silent_proxy.getsockname()[1]}"
        source = await self.open_client("source", proxy=proxy)
        send = asyncio.create_task(source.send("ada@news.example", "Never sent"))
        connection = self.enterContext((await loop.sock_accept(silent_proxy))[0])
        send.cancel()
        with self.assertRaises(asyncio.CancelledError):
            await send
        async with asyncio.timeout(TIMEOUT_S):
            while await loop.sock_recv(connection, 1024):
                pass
        self.assertEqual(await source.list_outbox(), [])
        (draft,) = await source.list_drafts()
        self.assertEqual((draft.note, draft.is_sending), ("Never sent", False))

        send = asyncio.create_task(source.send_draft(draft))
        async with asyncio.timeout(TIMEOUT_S):
            while not (await source.list_drafts())[0].is_sending:
                pass
        self.assertEqual(await source.back_up_requests(), [draft.id])
        self.assertEqual((await source.delete(draft.id)).cancelled_ids, [draft.id])
        with self.assertRaisesRegex(qcf.QcfError.InvalidInput, "has been deleted"):
            await send
        self.assertEqual(await source.list_drafts(), [])

    async def test_send_that_is_cancelled_at_once_leaves_a_draft(self) -> None:
        silent_proxy = self.enterContext(socket.create_server(("127.0.0.1", 0)))
        proxy = f"127.0.0.1:{silent_proxy.getsockname()[1]}"
        source = await self.open_client("source", proxy=proxy)
        for index in range(10):
            send = asyncio.create_task(source.send("ada@news.example", f"{index}"))
            await asyncio.sleep(0)
            if index % 2:
                source.cancel_pending_calls()
            else:
                send.cancel()
            with self.assertRaises((asyncio.CancelledError, qcf.QcfError.Cancelled)):
                await send
            self.assertEqual(len(await source.list_drafts()), index + 1)

    async def test_long_note_needs_a_confirmation_and_stays_a_draft(self) -> None:
        source = await self.open_client("source")
        recipient = qcf.Recipient.ADDRESS("ed@news.example", False)
        draft = qcf.create_draft(recipient, "é" * 700)
        size = await source.measure_draft(draft)
        self.assertEqual(
            (size.character_count, size.record_count, size.excess_count), (700, 2, 60)
        )
        self.assertIn("watches your connection", size.warning or "")
        for _ in range(2):
            with self.assertRaisesRegex(qcf.QcfError.InvalidInput, "700 characters"):
                await source.send("ed@news.example", draft.note)
        (kept,) = await source.list_drafts()
        self.assertEqual(kept.note, draft.note)
        sent = await source.send_draft(kept, allows_several_records=True)
        self.assertEqual((sent.outcome, sent.record_count), (qcf.Outcome.SAVED, 2))

    async def test_receipt_of_an_accepted_request_is_collected_later(self) -> None:
        source, recorder = await self.open_client("source"), SendRecorder()
        self.assertIn("too short", source.get_privacy_warning() or "")
        draft = qcf.create_draft(qcf.Recipient.ADDRESS("ed@news.example", False), NOTE)
        sent = await source.send_draft(
            draft, waits_for_receipt=False, listener=recorder
        )
        self.assertEqual((sent.outcome, sent.is_accepted), (qcf.Outcome.UNKNOWN, True))
        self.assertIn("Do not send it again", sent.explanation)
        assert sent.id is not None and sent.receipt_due_ms is not None
        expected_events = [
            qcf.SendProgress.WORKING(100),
            qcf.SendProgress.UPLOADING(sent.id),
            qcf.SendProgress.ACCEPTED(sent.id, sent.receipt_due_ms),
        ]
        self.assertEqual(recorder.events[-3:], expected_events)

        source = await self.open_client("source")
        async with asyncio.timeout(TIMEOUT_S):
            while (entry := (await source.resolve_outbox())[0]).receipt_due_ms:
                pass
        self.assertEqual((entry.outcome, entry.note), (qcf.Outcome.SAVED, NOTE))

    async def test_prepared_send_does_no_work_and_survives_a_wipe(self) -> None:
        source, recorder = await self.open_client("source"), SendRecorder()
        address, codename = "hal@news.example", await source.get_codename()
        self.assertIsNone(await source.prepare_send())
        draft = qcf.create_draft(qcf.Recipient.ADDRESS(address, False), NOTE)
        sent = await source.send_draft(draft, False, recorder)
        self.assertEqual((sent.is_accepted, sent.is_backed_up), (True, True))
        self.assertIn("You are done", sent.explanation)
        self.assertFalse(any(event.is_working() for event in recorder.events))
        await qcf.wipe_profile(str(self.directory / "source"))

        device = await self.open_client("device")
        async with asyncio.timeout(TIMEOUT_S):
            while not (await device.restore_requests(address, codename)).request_ids:
                pass
        [restored] = await device.list_restored_requests()
        self.assertEqual((restored.id, restored.is_accepted), (sent.id, True))

    async def test_edit_of_an_outdated_version_becomes_a_new_draft(self) -> None:
        source = await self.open_client("source")
        draft = qcf.create_draft(qcf.Recipient.ADDRESS("ed@news.example", False), "A")
        await source.save_draft(draft)
        version = qcf.get_draft_version(draft)
        draft.note = "B"
        self.assertNotEqual(qcf.get_draft_version(draft), version)
        self.assertEqual(await source.save_edit(draft, version), draft.id)
        draft.note = "C"
        copy_id = await source.save_edit(draft, version)
        drafts = [(item.id, item.note) for item in await source.list_drafts()]
        self.assertEqual(drafts, [(draft.id, "B"), (copy_id, "C")])
        with self.assertRaises(qcf.QcfError.InvalidInput):
            await source.save_edit(draft, "no version")

    async def test_only_a_refused_entry_is_sent_again_and_only_once(self) -> None:
        source = await self.open_client("source")
        draft = qcf.create_draft(qcf.Recipient.ADDRESS("ed@news.example", False), NOTE)
        loop = asyncio.get_running_loop()

        class Canceller(qcf.SendListener):
            def on_progress(self, progress: qcf.SendProgress, description: str) -> None:
                if progress.is_uploading():
                    loop.call_soon_threadsafe(task.cancel)
                    time.sleep(0.3)

        # The envelope is stored, and nothing uploads it until its slot has ended.
        task = asyncio.create_task(source.send_draft(draft, False, Canceller()))
        await asyncio.wait([task])
        due_ms = (await source.list_outbox())[0].receipt_due_ms
        assert due_ms is not None
        await asyncio.sleep(due_ms / 1000 + 2 - time.time())
        async with asyncio.timeout(TIMEOUT_S):
            while (entry := (await source.resolve_outbox())[0]).receipt_due_ms:
                pass
        self.assertEqual(entry.outcome, qcf.Outcome.REFUSED)
        resend = await source.begin_resend(entry.id)
        self.assertEqual((resend, await source.begin_resend(entry.id)), (draft, draft))
        sent = await source.send_draft(resend, waits_for_receipt=False)
        assert sent.id is not None
        for entry_id in (entry.id, sent.id):
            with self.assertRaisesRegex(qcf.QcfError.InvalidInput, sent.id):
                await source.begin_resend(entry_id)

    async def test_draft_is_delivered_once_even_after_its_deletion(self) -> None:
        source = await self.open_client("source")
        recipient = qcf.Recipient.ADDRESS("nobody@news.example", False)
        draft = qcf.create_draft(recipient, "Once")
        await source.save_draft(draft)
        self.assertEqual(await source.list_drafts(), [draft])
        record_id = (await source.send_draft(draft)).id
        assert record_id is not None
        with self.assertRaisesRegex(qcf.QcfError.InvalidInput, record_id):
            await source.delete(draft.id)
        deletion = await source.delete(record_id)
        self.assertEqual(deletion.not_withdrawn_ids, [record_id])
        with self.assertRaisesRegex(qcf.QcfError.InvalidInput, "has been deleted"):
            await source.send_draft(draft)

    def test_interpreter_exits_cleanly_after_a_finished_or_cancelled_call(self) -> None:
        script = Path(__file__).with_name("exit_after_call.py")
        for last_call in ["finished", "cancelled"]:
            with self.subTest(last_call):
                command = [sys.executable, str(script), str(self.directory), last_call]
                result = subprocess.run(
                    command, capture_output=True, check=False, timeout=TIMEOUT_S
                )
                self.assertEqual((result.returncode, result.stderr), (0, b""))

    @unittest.skipUnless("QCF_PATH" in os.environ, "an emulator ignores the limit")
    def test_call_succeeds_after_one_that_could_start_no_thread(self) -> None:
        script = Path(__file__).with_name("call_without_threads.py")
        output = subprocess.check_output(
            [sys.executable, str(script)],
            env=os.environ | {"RUST_MIN_STACK": str(256 << 20), "RUST_BACKTRACE": "0"},
            stderr=subprocess.DEVNULL,
            timeout=TIMEOUT_S,
        )
        self.assertIn(b"cannot start the runtime", output)

    async def test_profile_keeps_its_proxy_until_it_is_removed(self) -> None:
        listener = self.enterContext(socket.create_server(("127.0.0.1", 0)))
        proxy = f"127.0.0.1:{listener.getsockname()[1]}"
        await self.open_client("source", proxy=proxy)
        source = await self.open_client("source")
        self.assertEqual(await source.get_socks5_proxy(), proxy)
        await source.remove_socks5_proxy()
        self.assertIsNone(await source.get_socks5_proxy())

    async def test_profile_keeps_an_http_proxy_and_hides_its_password(self) -> None:
        await self.open_client("source", proxy="http://ada:secret@127.0.0.1:9")
        source = await self.open_client("source")
        self.assertEqual(await source.get_proxy_url(), "http://127.0.0.1:9")
        self.assertIsNone(await source.get_socks5_proxy())
        await source.remove_proxy()
        self.assertIsNone(await source.get_proxy_url())
        with self.assertRaisesRegex(qcf.QcfError.InvalidInput, "proxy_url"):
            await self.open_client("source", proxy="ftp://127.0.0.1:9")

    async def test_secret_does_not_open_an_unencrypted_profile(self) -> None:
        await self.open_client("unencrypted")
        with self.assertRaisesRegex(qcf.QcfError.Passphrase, "not encrypted"):
            await self.open_client("unencrypted", passphrase="first")
        await (await self.open_client("unencrypted")).set_passphrase("first")
        await self.open_client("unencrypted", passphrase="first")

    async def test_new_passphrase_with_a_line_break_is_refused(self) -> None:
        with self.assertRaisesRegex(qcf.QcfError.InvalidInput, "a line break"):
            await self.open_client("typed", passphrase="first\n")
        client = await self.open_client("typed", passphrase="first")
        with self.assertRaisesRegex(qcf.QcfError.InvalidInput, "a line break"):
            await client.set_passphrase("second\n")
        with self.assertRaises(qcf.QcfError.Passphrase):
            await self.open_client("typed", passphrase="first\n")
        await self.open_client("typed", passphrase="first")

    async def test_cancelled_passphrase_change_has_its_reported_result(self) -> None:
        client = await self.open_client("encrypted", passphrase="first")
        change = asyncio.create_task(client.set_passphrase("second"))
        await asyncio.sleep(0)
        client.cancel_pending_calls()
        await change
        client = await self.open_client("encrypted", passphrase="second")

        change = asyncio.create_task(client.set_passphrase("third"))
        await asyncio.sleep(0.01)
        expected = "second" if change.cancel() else "third"
        await asyncio.wait([change])
        await client.list_drafts()
        await self.open_client("encrypted", passphrase=expected)

    async def test_with_a_later_epoch_a_receipt_is_returned(self) -> None:
        """Changes the cluster, so its name sorts last."""
        client = await self.open_client("source")
        # The emulated tests have no path of the command, and keep their epoch.
        if path := os.environ.get("QCF_PATH"):
            command = [path, "cluster", "replace", "3", "--dir", str(CLUSTER_DIRECTORY)]
            await asyncio.to_thread(subprocess.check_output, command, timeout=TIMEOUT_S)
        sent = await (await self.open_client("source")).send("gus@news.example", NOTE)
        assert sent.id is not None
        self.assertEqual(await client.get_receipt(sent.id), sent.receipt)

    async def test_errors_name_their_cause(self) -> None:
        client = await self.open_client("encrypted", passphrase="correct")
        with self.assertRaisesRegex(qcf.QcfError.Passphrase, "wrong"):
            await self.open_client("encrypted", passphrase="incorrect")
        await client.set_profile_key(bytes(32))
        config = qcf.ClientConfig(
            network_toml=NETWORK_TOML,
            profile_directory=str(self.directory / "encrypted"),
            profile_key=bytes(32),
        )
        client = await qcf.Client.open(config)
        with self.assertRaisesRegex(qcf.QcfError.Passphrase, "app's key"):
            await self.open_client("encrypted", passphrase="correct")
        self.assertIn("gmail.com", client.find_address_hint("ada@gmial.com") or "")
        with self.assertRaisesRegex(qcf.QcfError.InvalidInput, "socks5_proxy"):
            await self.open_client("source", proxy="9050")
        with self.assertRaisesRegex(qcf.QcfError.InvalidInput, "6000 characters"):
            await client.send("ada@news.example", "x" * 6000)
        with self.assertRaisesRegex(qcf.QcfError.InvalidInput, "invalid address"):
            await client.send("no address", "")
        with self.assertRaisesRegex(qcf.QcfError.InvalidInput, "no mailbox"):
            await client.fetch()


if __name__ == "__main__":
    unittest.main()
