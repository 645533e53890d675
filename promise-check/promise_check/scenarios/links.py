"""Whole conversations through SOCKS5, on the slowest links that docs/users/client.md supports."""

from functools import partial

from ..scenario import Context
from ..socks_proxy import SocksProxy
from ..tasks import Tasks

# The round trip in seconds, and the bits a second in each direction.
LINKS = [(0.6, 2e6), (1.2, 2e6), (4.0, 2e6), (6.0, 2e6), (1.0, 32e3)]


def use_slow_links(context: Context) -> None:
    cluster = context.cluster
    killed = context.draw_servers(cluster.fault_limit)
    cluster.kill(killed)
    cluster.kill([0], "relay")
    users = Tasks(cluster.record)
    for number, link in enumerate(LINKS):
        proxy = context.create_proxy(*link)
        users.spawn(partial(run_conversation, context, f"link-{number}", proxy))
    users.join()
    cluster.start(killed)
    cluster.start([0], "relay")
    cluster.wait_until_active(killed)


def run_conversation(context: Context, name: str, proxy: SocksProxy | None) -> None:
    """Two new profiles register, send, fetch and reply, and follow up unless they use a proxy."""
    reporter = context.create_client(f"{name}-reporter", proxy)
    source = context.create_client(f"{name}-source", proxy)
    registration = Tasks(context.cluster.record)
    registration.spawn(reporter.register)
    request = source.send(reporter.address)
    registration.join()
    if request.exit_code == 0 and reporter.fetch().exit_code == 0:
        reply = reporter.reply(request.output["id"])
        if source.fetch().exit_code == 0 and reply.exit_code == 0 and not proxy:
            source.reply(reply.output["id"])
            reporter.fetch()
