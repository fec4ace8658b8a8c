"""What an exported model holds beside its weights. Each field is an ONNX metadata key."""

import msgspec

from fedlabel.core.federation import ExtractorSettings

CLASSES_KEY = "classes"
FEATURE_NAMES_KEY = "feature_names"
THRESHOLD_KEY = "threshold"
CLASS_THRESHOLDS_KEY = "class_thresholds"


class ModelMetadata(msgspec.Struct, frozen=True, omit_defaults=True):
    """The fields from `threshold` on come from one site's data, without privacy noise."""

    version: int | None = None
    classes: tuple[str, ...] = ()
    former_class_names: dict[str, str] = {}
    feature_names: tuple[str, ...] = ()
    extractor: ExtractorSettings | None = None
    threshold: float | None = None
    class_thresholds: tuple[float, ...] = ()
    """If any differs from `threshold`: one for each defect class, for frames most like it."""
    is_trained: bool | None = None
    warnings: tuple[str, ...] = ()
    """About `threshold`."""
    pool_profile: bytes = b""
    """An encoded `PoolProfile`."""

    def describe_training(self) -> str | None:
        """Return a warning unless the model is known to be trained."""
        if self.is_trained is False:
            return describe_untrained_version(self.version)
        if self.is_trained is None and self.version == 1:
            return (
                "Version 1 precedes every expert's label. Unless labels were imported first, it "
                "is untrained."
            )
        return None


def describe_untrained_version(version: int | None) -> str:
    return (
        f"Version {version} is untrained: it precedes every expert's label, and shows no imported "
        "defect. Its scores are privacy noise. Use a later version."
    )
