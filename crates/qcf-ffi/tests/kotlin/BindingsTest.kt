// Tests of the Kotlin bindings on the local cluster whose directory is the first argument.

import java.io.File
import java.util.concurrent.atomic.AtomicReference
import kotlin.concurrent.thread
import kotlin.coroutines.AbstractCoroutineContextElement
import kotlin.coroutines.Continuation
import kotlin.coroutines.ContinuationInterceptor
import kotlinx.coroutines.CompletableDeferred
import kotlinx.coroutines.CoroutineStart
import kotlinx.coroutines.cancel
import kotlinx.coroutines.cancelAndJoin
import kotlinx.coroutines.delay
import kotlinx.coroutines.launch
import kotlinx.coroutines.runBlocking
import kotlinx.coroutines.withTimeout
import uniffi.qcf.*

const val ADDRESS = "ada@news.example"
const val NOTE = "Grüße \u0000 \uD83D\uDDDE\nsecond line"

/** Only a failing test waits this long. */
const val TIMEOUT_MS = 240_000L

fun main(arguments: Array<String>) = runBlocking {
    val directory = File(arguments[0])
    val networkToml = directory.resolve("network.toml").readText()
    suspend fun openClient(name: String) = Client.open(ClientConfig(networkToml, directory.resolve(name).path))

    withTimeout(TIMEOUT_MS) {
        val reporter = openClient("reporter")
        val source = openClient("source")
        registerWithPastedCodes(reporter, directory.resolve("mail/$ADDRESS/new"))

        val sent = source.send(ADDRESS, NOTE)
        checkEqual(Outcome.SAVED, sent.outcome)
        checkEqual(sent.id, verifyReceipt(networkToml, sent.receipt!!.encoded).id)
        checkEqual(listOf(sent.id), source.listOutbox().map { it.id })
        checkThrows<QcfException.InvalidReceipt> { verifyReceipt(networkToml, ByteArray(10)) }
        checkThrows<QcfException.InvalidInput> { source.send(ADDRESS, "x".repeat(6000)) }
        checkThrows<CharacterCodingException> { source.send(ADDRESS, "a\uD83D") }

        val lastProgress = AtomicReference<FetchProgress>()
        val fetchListener = object : FetchListener {
            override fun onProgress(progress: FetchProgress) = lastProgress.set(progress)
        }
        val report = reporter.fetch(timeBudgetMs = 100_000u, listener = fetchListener)
        check(report.isFresh && lastProgress.get().decryptedCount >= 2u)
        val request = report.messages.single { it.kind is MessageKind.Request }
        checkEqual(NOTE, request.note)
        checkEqual(request, reporter.listInbox().messages.first())

        val firstMessage = FirstMessage()
        val watch = launch { source.watch(firstMessage, meanIntervalMs = 100u) }
        val replied = reporter.reply(request.id, "Go on.")
        val reply = firstMessage.result.await().kind as MessageKind.Reply
        checkEqual(replied.sessionKey!!.toList(), reply.sessionKey.toList())
        watch.cancelAndJoin()
        check(source.fetch().isFresh)

        // A fetch that is cancelled when its result is ready leaves its messages to the next.
        checkEqual(Outcome.SAVED, source.send(ADDRESS, "Second").outcome)
        launch(CancellingInterceptor, CoroutineStart.UNDISPATCHED) {
            reporter.fetch()
            error("the cancelled fetch has returned")
        }.join()
        checkEqual(listOf("Second"), reporter.fetch().messages.map { it.note })

        checkEditsAndAcceptance(openClient("editor"))
    }
}

suspend fun checkEditsAndAcceptance(client: Client) {
    val draft = createDraft(Recipient.Address("ed@news.example", isNamed = false), "A")
    client.saveDraft(draft)
    val (version, edited) = getDraftVersion(draft) to draft.copy(note = "B")
    check(getDraftVersion(edited) != version)
    checkEqual(draft.id, client.saveEdit(edited, version))
    val copyId = client.saveEdit(draft.copy(note = "C"), version)
    checkEqual(listOf(draft.id to "B", copyId to "C"), client.listDrafts().map { it.id to it.note })

    client.getCodename()
    checkEqual(null, client.prepareSend())
    val sent = client.sendDraft(edited, waitsForReceipt = false)
    check(sent.isAccepted && sent.isBackedUp == true && sent.acceptanceSigners!!.size >= 3)
    check("You are done" in sent.explanation)
    checkThrows<QcfException.InvalidInput> { client.beginResend(sent.id!!) }
}

/** Has the codes mailed, and then passes the text of the mails as a user would paste it. */
suspend fun registerWithPastedCodes(client: Client, mailDirectory: File) {
    val lastProgress = AtomicReference<RegisterProgress>()
    val listener = object : RegisterListener {
        override fun onEmail(email: ProofEmail) = error("the challenge proof needs no email")

        override fun onProgress(progress: RegisterProgress) = lastProgress.set(progress)
    }
    checkThrows<QcfException.CodesMissing> { client.registerAddress(ADDRESS, Proof.PastedCodes(""), listener) }
    val quorum = lastProgress.get().quorum
    while (mailDirectory.list().orEmpty().size < quorum.toInt()) delay(50)
    val text = mailDirectory.listFiles()!!.joinToString("\n") { it.readText() }
    val registration = client.registerAddress(ADDRESS, Proof.PastedCodes(text), listener)
    check(registration.validShareCount >= quorum)
}

/** Cancels a coroutine between the library's wake-up and the last poll of its call. */
object CancellingInterceptor : AbstractCoroutineContextElement(ContinuationInterceptor), ContinuationInterceptor {
    override fun <T> interceptContinuation(continuation: Continuation<T>) =
        Continuation<T>(continuation.context) { result ->
            thread {
                continuation.context.cancel()
                continuation.resumeWith(result)
            }
        }
}

class FirstMessage : WatchListener {
    val result = CompletableDeferred<Message>()

    override fun onMessages(messages: List<Message>) {
        result.complete(messages.first())
    }

    override fun onFetched(report: FetchReport) {}

    override fun onUnreachable(requestId: String?, reason: String) {}
}

fun <T> checkEqual(expected: T, actual: T) = check(expected == actual) { "expected $expected, got $actual" }

inline fun <reified E : Throwable> checkThrows(call: () -> Unit) {
    val exception = runCatching(call).exceptionOrNull()
    check(exception is E) { "expected ${E::class.simpleName}, got $exception" }
}
