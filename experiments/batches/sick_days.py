"""A queue model of the smallest site while half of its team is sick. See journal/batches.md.

It prints, for each barrier design, the share of weeks in which the tests differ between a world
in which the site holds a defect and one in which it does not, and the batches in a week.
"""

import numpy as np

_STEPS_PER_BATCH, _WEEK_STEPS = 160, 21 * 160
_CAPACITY, _USUAL_COUNT, _EXCLUSIVE_COUNT = 107, 53, 9


def run_week(design: str, attendance: np.ndarray, rng: np.random.Generator) -> tuple[bool, int]:
    work = np.cumsum(attendance) * _CAPACITY / _STEPS_PER_BATCH
    scale = 0.32 if design == "planned for half speed" else 1
    start, batch_count, differs = 0, 0, False
    while start < _WEEK_STEPS:
        load = rng.poisson(scale * _USUAL_COUNT) + rng.normal(17.6, 3.1)
        loads = np.array([load, load + rng.poisson(scale * _EXCLUSIVE_COUNT)])
        if design == "queue filled to a public length":
            loads = np.maximum(loads, 0.95 * _CAPACITY)
        duration = _STEPS_PER_BATCH
        while not (is_finished := work[start + duration] - work[start] >= loads)[0]:
            is_fixed = design == "retests every 4 hours"
            duration += _STEPS_PER_BATCH // 2 if is_fixed else min(duration, 3 * _STEPS_PER_BATCH)
        start, batch_count = start + duration, batch_count + 1
        differs |= not is_finished[1]
    return differs, batch_count


def main() -> None:
    rng = np.random.default_rng(0)
    cases = {"nobody absent": (1, 1), "a closed day": (0, 1), "half sick for 2 days": (0.5, 2)}
    print("| Design |", " | ".join(cases), "|")
    for design in (
        "retests every 4 hours",
        "retests that double",
        "planned for half speed",
        "queue filled to a public length",
    ):
        cells = []
        for level, day_count in cases.values():
            weeks = []
            for onset in rng.integers(_WEEK_STEPS // 2, size=2000):
                attendance = np.ones(2 * _WEEK_STEPS)
                attendance[onset : onset + day_count * 3 * _STEPS_PER_BATCH] = level
                weeks.append(run_week(design, attendance, rng))
            share, batch_count = np.mean(weeks, axis=0)
            cells.append(f"{share:.1%}, {batch_count:.1f}")
        print(f"| {design} |", " | ".join(cells), "|")


if __name__ == "__main__":
    main()
