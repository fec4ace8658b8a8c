"""Pretrained image encoders, in bfloat16. Each maps normalized RGB images to pooled embeddings."""

from collections.abc import Callable

import torch
from huggingface_hub import hf_hub_download
from safetensors.torch import load_file
from torch.nn import functional
from torch.nn.utils import fuse_conv_bn_weights
from transformers import AutoModel

Encoder = Callable[[torch.Tensor], torch.Tensor]

RESNET_18 = "timm/resnet18.a1_in1k"
DINO_V2 = "facebook/dinov2-small"

_IMAGENET_MEAN = torch.tensor([0.485, 0.456, 0.406])[:, None, None]
_IMAGENET_STD = torch.tensor([0.229, 0.224, 0.225])[:, None, None]


def load_encoder(model_name: str) -> Encoder:
    if model_name == RESNET_18:
        return _load_resnet_18()
    model = AutoModel.from_pretrained(model_name).bfloat16()
    return lambda images: model(images).pooler_output


@torch.inference_mode()
def encode_images(encoder: Encoder, images: torch.Tensor, input_size: int) -> torch.Tensor:
    """`images` has the shape [count, 1 or 3, height, width] and values from 0 to 1."""
    values = functional.interpolate(images, input_size, mode="bilinear")
    values = (values - _IMAGENET_MEAN) / _IMAGENET_STD
    return encoder(values.to(torch.bfloat16, memory_format=torch.channels_last)).float()


def _load_resnet_18() -> Encoder:
    weights, layers = load_file(hf_hub_download(RESNET_18, "model.safetensors")), {}
    for name in [key.removesuffix(".weight") for key in weights if weights[key].ndim == 4]:
        norm = name.replace("conv", "bn").replace("downsample.0", "downsample.1")
        fields = ("running_mean", "running_var", "weight", "bias")
        mean, variance, scale, shift = (weights[f"{norm}.{field}"] for field in fields)
        kernel, bias = fuse_conv_bn_weights(
            weights[f"{name}.weight"], None, mean, variance, 1e-5, scale, shift
        )
        layers[name] = kernel.to(torch.bfloat16, memory_format=torch.channels_last), bias.bfloat16()

    def apply_layer(values: torch.Tensor, name: str, stride: int) -> torch.Tensor:
        kernel, bias = layers[name]
        return functional.conv2d(values, kernel, bias, stride, padding=kernel.shape[-1] // 2)

    def apply_network(images: torch.Tensor) -> torch.Tensor:
        values = functional.max_pool2d(apply_layer(images, "conv1", 2), 3, 2, padding=1).relu_()
        for block in (f"layer{stage}.{index}" for stage in range(1, 5) for index in range(2)):
            stride = 2 if f"{block}.downsample.0" in layers else 1
            residual = apply_layer(values, f"{block}.conv1", stride).relu_()
            residual = apply_layer(residual, f"{block}.conv2", 1)
            if stride == 2:
                values = apply_layer(values, f"{block}.downsample.0", 2)
            values = residual.add_(values).relu_()
        return values.float().mean(dim=(2, 3))

    return apply_network
