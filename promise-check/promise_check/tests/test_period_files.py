"""Parses the period files that release 0.1 wrote."""

import tarfile
import tempfile
import unittest
from pathlib import Path

from ..period_files import read_frames, read_logs

ARCHIVE = Path(__file__).parents[3] / "fixtures/0.1/servers.tar.gz"


class PeriodFileTest(unittest.TestCase):
    def test_flipped_bit_invalidates_only_its_record(self) -> None:
        directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        (directory / "mailboxes").mkdir()
        with tarfile.open(ARCHIVE) as archive:
            for member in archive:
                if "server-0/data/mailboxes/period-" in member.name:
                    file = archive.extractfile(member)
                    assert file
                    path = directory / "mailboxes" / Path(member.name).name
                    path.write_bytes(file.read())
        logs = read_logs(directory)
        self.assertTrue(all(None not in log for log in logs.values()))
        frame = next(x for x in read_frames(directory) if len(logs[x.log]) > 1)

        content = bytearray(frame.path.read_bytes())
        content[frame.offset + 100] ^= 1
        frame.path.write_bytes(content)

        logs[frame.log][frame.position] = None
        self.assertEqual(read_logs(directory), logs)
