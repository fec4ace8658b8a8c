"""The OpenAPI 3.1 document of a list of endpoints."""

import inspect
import typing
from collections.abc import Callable, Sequence
from importlib.metadata import version
from types import NoneType, UnionType
from typing import Any

import msgspec

from fedlabel.services.web.endpoints import WRITE_HEADER_TYPES, Endpoint
from fedlabel.services.web.problems import CSV_TYPE, JSON_TYPE, PARQUET_TYPE, PROBLEM_TYPE, Problem

JsonObject = dict[str, Any]
_GetSchema = Callable[[Any], JsonObject]

_BINARY_CONTENT = {"schema": {"type": "string", "format": "binary"}}


def _describe_responses(endpoint: Endpoint, get_schema: _GetSchema) -> JsonObject:
    responses: JsonObject = {}
    is_union = isinstance(endpoint.result_type, UnionType)
    for result_type in (
        typing.get_args(endpoint.result_type) if is_union else [endpoint.result_type]
    ):
        if result_type is NoneType:
            responses["204"] = {"description": "No content."}
        elif endpoint.route.download_type is not None:
            content = {endpoint.route.download_type: _BINARY_CONTENT}
            responses["200"] = {"description": "Success.", "content": content}
        else:
            content = {JSON_TYPE: {"schema": get_schema(result_type)}}
            responses["200"] = {"description": "Success.", "content": content}
    responses["default"] = {
        "description": "An error. After 429 or 503, a retry is safe.",
        "content": {PROBLEM_TYPE: {"schema": get_schema(Problem)}},
    }
    return responses


def _describe_operation(endpoint: Endpoint, get_schema: _GetSchema) -> JsonObject:
    summary, _, description = (inspect.getdoc(endpoint.handler) or "").partition("\n\n")
    operation: JsonObject = {
        "operationId": endpoint.handler.__name__,
        "summary": summary,
        "description": description,
        "security": [{role: []} for role in endpoint.route.roles],
        "x-recorded-roles": [
            role for role in endpoint.route.roles if role not in endpoint.route.unrecorded_roles
        ],
        "parameters": [
            {
                "name": name,
                "in": "path" if f"{{{name}}}" in endpoint.route.path else "query",
                "required": parameter.is_required,
                "schema": get_schema(parameter.value_type),
            }
            for name, parameter in endpoint.url_parameters.items()
        ],
        "responses": _describe_responses(endpoint, get_schema),
    }
    if endpoint.route.write_policy is not None:
        operation["parameters"] += [
            {"name": name, "in": "header", "required": False, "schema": get_schema(value_type)}
            for name, value_type in WRITE_HEADER_TYPES.items()
        ]
    if endpoint.body is not None:
        content = {JSON_TYPE: {"schema": get_schema(endpoint.body.value_type)}}
        operation["requestBody"] = {"required": endpoint.body.is_required, "content": content}
    if endpoint.max_upload_bytes or endpoint.max_content_bytes:
        content = {PARQUET_TYPE: _BINARY_CONTENT, CSV_TYPE: _BINARY_CONTENT}
        operation["requestBody"] = {"required": True, "content": content}
    return operation


def create_openapi_document(title: str, endpoints: Sequence[Endpoint]) -> JsonObject:
    schemas: JsonObject = {}

    def get_schema(value_type: Any) -> JsonObject:
        (schema,), components = msgspec.json.schema_components(
            [value_type], ref_template="#/components/schemas/{name}"
        )
        schemas.update(components)
        return schema

    paths: dict[str, JsonObject] = {}
    for endpoint in endpoints:
        operations = paths.setdefault(endpoint.route.path, {})
        operations[endpoint.route.method.lower()] = _describe_operation(endpoint, get_schema)
    security_schemes = {
        role: {"type": "http", "scheme": "bearer", "description": f"A token with the role {role}."}
        for endpoint in endpoints
        for role in endpoint.route.roles
    }
    return {
        "openapi": "3.1.0",
        "info": {"title": title, "version": version("fedlabel")},
        "servers": [{"url": "."}],  # Relative to the document, so it has a proxy's path prefix.
        "paths": paths,
        "components": {"schemas": schemas, "securitySchemes": security_schemes},
    }
