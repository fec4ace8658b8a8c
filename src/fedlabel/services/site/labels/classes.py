"""Permanent ids for classes whose index may still change, because no round has used them."""

import secrets
from collections.abc import Sequence

import msgspec
from msgspec.structs import replace


class ClassTable(msgspec.Struct, frozen=True):
    """An event holds a class id. An id that `ids` lacks is the index that a round had fixed."""

    names: tuple[str, ...] = ()
    """The classes up to the last one that a label may use."""
    ids: tuple[tuple[int, int], ...] = ()
    """Pairs of an id and its current index. After a restore, one class may have several ids."""
    max_count: int | None = None
    """At a leaving site, the number of classes of the last prepared round."""
    test_file_plan: tuple[tuple[int, ...], float] | None = None
    """During a reordering: each class's new index, and the unconverted test file's write time."""

    def get_index(self, class_id: int | None) -> int | None:
        return next((index for other, index in self.ids if other == class_id), class_id)

    def get_id(self, index: int | None) -> int | None:
        return next((class_id for class_id, other in self.ids if other == index), index)

    def set_names(self, names: tuple[str, ...], indexes: Sequence[int] = ()) -> "ClassTable":
        """Move class i to `indexes[i]`, and give an id to each of `names` that has none."""
        moves = dict(enumerate(indexes))
        ids = [(class_id, moves.get(index, index)) for class_id, index in self.ids]
        missing = set(range(1, len(names))).difference(index for _, index in ids)
        ids += [(2**62 + secrets.randbits(62), index) for index in sorted(missing)]
        return replace(self, names=names, ids=tuple(ids))
