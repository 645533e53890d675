#!/usr/bin/env python3
"""Prints what 13 of 40 servers learn from the closeness of one fetch's mailboxes.

The servers know a reply mailbox and test whether its reader's own mailbox is a suspected
one. They see the mailbox, time and aligned cursor of each read that reaches one of them.
Other reads of each mailbox are a Poisson process. The advantage is the true minus the false
positive rate of the best test on the number of close pairs.
"""

import math

SERVER_COUNT, FAULTY_COUNT, MAILBOX_COUNT = 40, 13, 2048
START_WINDOW_S = 3
POLLING_TIME_S = 31 * 24 * 3600
# The time in which cover fills one block of 32 records, the resolution of a cursor.
CURSOR_RESOLUTION_S = 3600
FETCH_COUNTS = (5, 31, 310)
# The number of users, and the mean time between two reads of one user.
POPULATIONS = ((2_000_000, 1800), (2_000_000, 4 * 3600), (20_000, 4 * 3600))


def compute_poisson_probability(count: int, mean: float) -> float:
    if count < 0:
        return 0.0
    return math.exp(count * math.log(mean) - mean - math.lgamma(count + 1))


def compute_advantage(mean: float, pair_count: int, probability: float) -> float:
    """Each of `pair_count` pairs is seen with `probability`, beside Poisson(`mean`) others."""
    weights = [
        math.comb(pair_count, seen)
        * probability**seen
        * (1 - probability) ** (pair_count - seen)
        for seen in range(pair_count + 1)
    ]
    margin = 10 * math.sqrt(mean) + 10
    distance = 0.0
    for count in range(max(0, int(mean - margin)), int(mean + margin) + pair_count):
        linked = sum(
            weight * compute_poisson_probability(count - seen, mean)
            for seen, weight in enumerate(weights)
        )
        distance += max(0.0, linked - compute_poisson_probability(count, mean))
    return distance


def compute_row(user_count: int, interval_s: int, servers_per_read: int) -> list[float]:
    honest_draws = math.comb(SERVER_COUNT - FAULTY_COUNT, servers_per_read)
    visibility = 1 - honest_draws / math.comb(SERVER_COUNT, servers_per_read)
    seen_reads_per_s = visibility * user_count / MAILBOX_COUNT / interval_s
    neighbor_mean = seen_reads_per_s * START_WINDOW_S
    # The first read names a day and no cursor, so the servers can single it out.
    first_read = visibility * compute_advantage(neighbor_mean, 1, visibility)
    # The cursors of a true pair date the same previous fetch, which rules out other pairs.
    cursor_match = 1 - math.exp(-CURSOR_RESOLUTION_S / interval_s)
    pair_mean = seen_reads_per_s * POLLING_TIME_S * neighbor_mean * cursor_match
    later_reads = (compute_advantage(pair_mean, n, visibility**2) for n in FETCH_COUNTS)
    return [first_read, *later_reads]


def main() -> None:
    fetch_headings = [f"{count} fetches" for count in FETCH_COUNTS]
    print("Users", "Each reads every", "First read", *fetch_headings, sep=" | ")
    for user_count, interval_s in POPULATIONS:
        rows = [compute_row(user_count, interval_s, count) for count in (1, 3)]
        cells = [f"{low:.2f} to {high:.2f}" for low, high in zip(*rows, strict=True)]
        print(f"{user_count:,}", f"{interval_s / 3600:g} h", *cells, sep=" | ")


if __name__ == "__main__":
    main()
