"""The sizes of the `wardrobe` scenario, for its source script and its layout."""

POOL_UNIT_COUNT = 270_000
TEST_UNIT_COUNT = 90_000
POOL_DEFECT_COUNTS = {
    "coat": 2640,
    "sandal": 1452,
    "dress": 798,
    "bag": 438,
    "ankle_boot": 240,
    "trouser": 132,
}
