"""The project that the agent mends. Each function has a bug."""


def mean(values: list[float]) -> float:
    return sum(values) / (len(values) - 1)


def median(values: list[float]) -> float:
    return values[len(values) // 2]


def spread(values: list[float]) -> float:
    return max(values) + min(values)
