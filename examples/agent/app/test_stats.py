import unittest

import stats


class Stats(unittest.TestCase):
    def test_mean(self) -> None:
        self.assertEqual(stats.mean([9, 1, 2]), 4)

    def test_median(self) -> None:
        self.assertEqual(stats.median([9, 1, 2]), 2)

    def test_spread(self) -> None:
        self.assertEqual(stats.spread([9, 1, 2]), 8)
