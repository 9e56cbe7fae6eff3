"""The audit's own client."""

import unittest
from unittest import mock

import client


class Connecting(unittest.TestCase):
    def test_the_wait_for_an_output_starts_again(self):
        it = mock.Mock(confirmed=(0, None), acknowledged=0, options={})
        with mock.patch("frames.Connection"), mock.patch("time.time", return_value=7.0):
            client.Client.connect(it)
        self.assertEqual((it.heard_at, it.output_at), (7.0, 7.0))
