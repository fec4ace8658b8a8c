"""Attaches the federation's names and the site's own findings to a classifier."""

import msgspec
from msgspec.structs import replace

from fedlabel.learning.model.classifier import Classifier
from fedlabel.learning.model.metadata import ModelMetadata
from fedlabel.learning.model.onnx_export import add_metadata, export_onnx
from fedlabel.services.protocol.models import Approval
from fedlabel.services.site.api.services import SiteServices
from fedlabel.services.site.evaluation import local_fits
from fedlabel.services.site.extractor_pin import ExtractorPin

ONNX_TYPE = "application/octet-stream"


def get_public_metadata(services: SiteServices) -> ModelMetadata:
    """Return the fields that all versions and sites share."""
    return ModelMetadata(
        former_class_names=dict(services.get_federation().former_class_names),
        feature_names=services.get_feature_order().get_names(),
        extractor=services.get_extractor_pin().get_settings(),
    )


def check_extractor(services: SiteServices, metadata: ModelMetadata, settings_json: str) -> None:
    """Check the extractor of a request as that of an upload, but pin none."""
    if settings_json or services.get_federation().extractor:
        ExtractorPin(metadata.extractor, None).check_upload(settings_json)


async def describe_classifier(
    services: SiteServices,
    version: int,
    classifier: Classifier,
    review: local_fits.ModelReview | None = None,
    pool_profile: bytes = b"",
) -> ModelMetadata:
    classes = (await services.list_model_classes())[: classifier.class_count]
    metadata = get_public_metadata(services)
    aliases = {old: new for old, new in metadata.former_class_names.items() if new in classes}
    if review:
        metadata = replace(
            metadata,
            threshold=review.thresholds.common,
            class_thresholds=review.thresholds.by_class,
            is_trained=review.is_trained,
            warnings=review.warnings,
        )
    return replace(
        metadata,
        version=version,
        classes=classes,
        former_class_names=aliases,
        pool_profile=pool_profile,
    )


async def review_version(
    services: SiteServices, version: int, approval: Approval | None
) -> local_fits.ModelReview:
    """`approval` is the current one. Another version has its last approval, or an estimate."""
    if not approval or approval.version != version:
        approval = await services.models.get_version_approval(version)
    classes = await services.list_model_classes()
    return await local_fits.get_version_review(services.store, version, classes, approval)


async def describe_version(
    services: SiteServices, version: int, classifier: Classifier, approval: Approval | None
) -> ModelMetadata:
    """`approval` is the current one. Its version keeps the pool profile that was stored with it."""
    if approval and approval.version == version:
        profile = await services.models.get_pool_profile()
    else:
        profile = await local_fits.measure_pool_profile(services.pool)
    review = await review_version(services, version, approval)
    return await describe_classifier(services, version, classifier, review, profile)


def export_classifier(classifier: Classifier, metadata: ModelMetadata) -> bytes:
    content = export_onnx(classifier)
    for key, value in msgspec.to_builtins(metadata).items():
        content = add_metadata(content, key, value)
    return content
