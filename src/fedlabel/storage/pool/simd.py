"""SIMD values for Numba kernels, and the selection of instructions for the target CPU.

A vector has `LANE_COUNT` 32-bit lanes, one for each frame; LLVM splits it into registers. Every
operation is exact or correctly rounded, so all instruction sets give the same bits.
"""

from collections.abc import Callable
from typing import Any

import numpy as np
from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.core.registry import cpu_target
from numba.extending import intrinsic, models, register_model


def _select_instruction_set() -> str:
    """LLVM aborts the process on an unsupported intrinsic, so check the target's features first."""
    _, _, features = cpu_target.target_context.codegen().magic_tuple()
    supported = (name for name in ("avx512vnni", "avx2") if f"+{name}" in features.split(","))
    return next(supported, "portable")


INSTRUCTION_SET = _select_instruction_set()
LANE_COUNT = {"avx512vnni": 64, "avx2": 32, "portable": 16}[INSTRUCTION_SET]
"""A vector is 4 registers."""
TILE_OUTPUTS = 4 if INSTRUCTION_SET == "avx512vnni" else 2
"""The accumulators of a tile take half of the registers."""
EDGE_LANE_COUNT = 16
PREFIX_LANE_COUNT = 32
BLOCK_ROWS = 64
SPAN_QUADS = 16

_I8, _I16, _I32 = ir.IntType(8), ir.IntType(16), ir.IntType(32)
_INTEGERS = ir.VectorType(_I32, LANE_COUNT)
_HALVES = ir.VectorType(_I16, 2 * LANE_COUNT)
_FLOATS = ir.VectorType(ir.FloatType(), LANE_COUNT)


class _Vector(types.Type):  # type: ignore[misc]
    def __init__(self, dtype: Any) -> None:
        self.dtype = dtype
        super().__init__(f"Vector({dtype})")


class _VectorModel(models.PrimitiveModel):  # type: ignore[misc]
    def __init__(self, manager: Any, vector: _Vector) -> None:
        super().__init__(manager, vector, _FLOATS if vector.dtype == types.float32 else _INTEGERS)


register_model(_Vector)(_VectorModel)


def _define_operation(get_result_type: Callable[..., Any]) -> Callable[[Callable[..., Any]], Any]:
    """Turn `emit(builder, *values)` into a function that kernels can call.

    An array argument arrives as the pointer to its data.
    """

    def decorate(emit: Callable[..., Any]) -> Any:
        def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
            values = cgutils.unpack_tuple(builder, arguments[0])
            for index, value_type in enumerate(signature.args[0]):
                if isinstance(value_type, types.Array):
                    array = context.make_array(value_type)(context, builder, values[index])
                    values[index] = array.data
            return emit(builder, *values)

        def resolve(_: Any, *argument_types: Any) -> Any:
            packed = types.StarArgTuple.from_types(argument_types)
            return get_result_type(*argument_types)(packed), generate

        return intrinsic(resolve)

    return decorate


_returns_first_type = _define_operation(lambda first, *_: first)
_returns_nothing = _define_operation(lambda *_: types.void)


def _call_llvm(builder: Any, name: str, result_type: Any, *values: Any) -> Any:
    function_type = ir.FunctionType(result_type, [value.type for value in values])
    return builder.call(cgutils.get_or_insert_function(builder.module, function_type, name), values)


def _create_constant(element_type: Any, values: Any) -> Any:
    return ir.Constant(ir.VectorType(element_type, len(values)), list(values))


def _emit_broadcast(builder: Any, value: Any, count: int = LANE_COUNT) -> Any:
    vector = builder.insert_element(ir.VectorType(value.type, count)(None), value, _I32(0))
    return builder.shuffle_vector(vector, vector, _create_constant(_I32, [0] * count))


def _emit_address(builder: Any, data: Any, index: Any, count: int = LANE_COUNT) -> Any:
    vector_type = ir.VectorType(data.type.pointee, count)
    return builder.bitcast(builder.gep(data, [index]), vector_type.as_pointer())


def _map_registers(builder: Any, width: int, emit: Callable[..., Any], *vectors: Any) -> Any:
    """Apply `emit` to each `width` lanes of `vectors`, and concatenate the results."""
    count = vectors[0].type.count
    if count == width:
        return emit(*vectors)
    results = []
    for lanes in (range(count // 2), range(count // 2, count)):
        mask = _create_constant(_I32, lanes)
        halves = [builder.shuffle_vector(vector, vector, mask) for vector in vectors]
        results.append(_map_registers(builder, width, emit, *halves))
    return builder.shuffle_vector(*results, _create_constant(_I32, range(count)))


@_define_operation(lambda array, _: _Vector(array.dtype))
def load_vector(builder: Any, data: Any, index: Any) -> Any:
    """Read `LANE_COUNT` elements from the flat `index`, without a bounds check."""
    return builder.load(_emit_address(builder, data, index), align=4)


@_returns_nothing
def store_vector(builder: Any, data: Any, index: Any, vector: Any) -> None:
    builder.store(vector, _emit_address(builder, data, index), align=4)


@_returns_nothing
def prefetch_element(builder: Any, data: Any, index: Any) -> None:
    """Request a cache line. An `index` beyond the array is harmless."""
    address = builder.bitcast(builder.gep(data, [index]), _I8.as_pointer())
    _call_llvm(builder, "llvm.prefetch.p0", ir.VoidType(), address, _I32(0), _I32(3), _I32(1))


@_define_operation(_Vector)
def broadcast_scalar(builder: Any, value: Any) -> Any:
    return _emit_broadcast(builder, value)


@_define_operation(lambda array, _: _Vector(array.dtype))
def broadcast_element(builder: Any, data: Any, index: Any) -> Any:
    return _emit_broadcast(builder, builder.load(builder.gep(data, [index])))


@_returns_first_type
def multiply_lanes(builder: Any, left: Any, right: Any) -> Any:
    return builder.fmul(left, right)


@_returns_first_type
def multiply_add(builder: Any, left: Any, right: Any, addend: Any) -> Any:
    return _call_llvm(builder, f"llvm.fma.v{LANE_COUNT}f32", _FLOATS, left, right, addend)


@_define_operation(lambda _, selected, __: selected)
def select_where_greater(builder: Any, compared: Any, selected: Any, other: Any) -> Any:
    """Return `selected` in the lanes where `compared[0] > compared[1]`, and `other` elsewhere."""
    is_greater = builder.fcmp_ordered(">", *cgutils.unpack_tuple(builder, compared))
    return builder.select(is_greater, selected, other)


@_define_operation(lambda *_: types.uint16)
def count_reached_edges(builder: Any, data: Any, index: Any, value: Any) -> Any:
    """Return how many of the `EDGE_LANE_COUNT` floats from `index` are at most `value`."""
    edges = builder.load(_emit_address(builder, data, index, EDGE_LANE_COUNT), align=4)
    mask = builder.fcmp_ordered("<=", edges, _emit_broadcast(builder, value, EDGE_LANE_COUNT))
    return builder.ctpop(builder.bitcast(mask, _I16))


@_define_operation(lambda *_: types.uint32)
def find_prefix_argmax(builder: Any, data: Any, index: Any, length: Any) -> Any:
    """Read `PREFIX_LANE_COUNT` floats from `index`. Return the argmax of the first `length`."""
    count = PREFIX_LANE_COUNT
    values = builder.load(_emit_address(builder, data, index, count), align=4)
    limits = _emit_broadcast(builder, builder.trunc(length, _I32), count)
    mask = builder.icmp_signed("<", _create_constant(_I32, range(count)), limits)
    values = builder.select(mask, values, _create_constant(ir.FloatType(), [-np.inf] * count))
    maximum = _call_llvm(builder, f"llvm.vector.reduce.fmax.v{count}f32", ir.FloatType(), values)
    maximum.fastmath.add("nnan")
    is_maximum = builder.fcmp_ordered("==", values, _emit_broadcast(builder, maximum, count))
    return builder.cttz(builder.bitcast(is_maximum, _I32), cgutils.false_bit)


def create_accumulators(half_sums: np.ndarray) -> np.ndarray:
    """Return int32 initial values for `multiply_tile` from `[..., 2]` integers."""
    if INSTRUCTION_SET == "avx512vnni":
        return np.asarray(half_sums.sum(axis=-1), np.int32)
    return np.ascontiguousarray(half_sums.astype(np.int16)).view(np.int32)[..., 0]


def _emit_accumulation(builder: Any, accumulator: Any, codes: Any, weights: Any) -> Any:
    """Add the products of each lane's 4 unsigned bytes and the 4 signed bytes of `weights`.

    Without VNNI, a lane holds two wrapping int16 sums: of bytes 0 and 1, and of bytes 2 and 3. They
    are exact if their final values fit, which `fedlabel.storage.pool.quantization` guarantees.
    """

    def view_bytes(*vectors: Any) -> list[Any]:
        return [builder.bitcast(v, ir.VectorType(_I8, 4 * v.type.count)) for v in vectors]

    def emit_vnni(total: Any, *factors: Any) -> Any:
        name = "llvm.x86.avx512.vpdpbusd.512"
        return _call_llvm(builder, name, total.type, total, *view_bytes(*factors))

    def emit_avx2(*factors: Any) -> Any:
        name, pairs_type = "llvm.x86.avx2.pmadd.ub.sw", ir.VectorType(_I16, 16)
        pairs = _call_llvm(builder, name, pairs_type, *view_bytes(*factors))
        return builder.bitcast(pairs, factors[0].type)

    if INSTRUCTION_SET == "avx512vnni":
        return _map_registers(builder, 16, emit_vnni, accumulator, codes, weights)
    if INSTRUCTION_SET == "avx2":
        products = builder.bitcast(_map_registers(builder, 8, emit_avx2, codes, weights), _HALVES)
    else:
        products = _emit_portable_products(builder, codes, weights)
    return builder.bitcast(builder.add(builder.bitcast(accumulator, _HALVES), products), _INTEGERS)


def _split_lanes(builder: Any, shift_right: Callable[..., Any], vector: Any) -> tuple[Any, Any]:
    """Return the low and the high half of each lane, extended by `shift_right`."""
    element = vector.type.element
    shift = _create_constant(element, [element.width // 2] * vector.type.count)
    return shift_right(builder.shl(vector, shift), shift), shift_right(vector, shift)


def _emit_portable_products(builder: Any, codes: Any, weights: Any) -> Any:
    code_bytes = _split_lanes(builder, builder.lshr, builder.bitcast(codes, _HALVES))
    weight_bytes = _split_lanes(builder, builder.ashr, builder.bitcast(weights, _HALVES))
    return builder.add(*map(builder.mul, code_bytes, weight_bytes))


def _emit_total(builder: Any, accumulator: Any) -> Any:
    def emit_avx2(pairs: Any) -> Any:
        ones = _create_constant(_I16, [1] * 16)
        name = "llvm.x86.avx2.pmadd.wd"
        return _call_llvm(builder, name, pairs.type, builder.bitcast(pairs, ones.type), ones)

    if INSTRUCTION_SET == "avx2":
        accumulator = _map_registers(builder, 8, emit_avx2, accumulator)
    elif INSTRUCTION_SET == "portable":
        accumulator = builder.add(*_split_lanes(builder, builder.ashr, accumulator))
    return builder.sitofp(accumulator, _FLOATS)


def _disable_unrolling(branch: Any) -> None:
    """LLVM would unroll the loop that ends in `branch`, and then spill its accumulators."""
    module = branch.module
    option = module.add_metadata([ir.MetaDataString(module, "llvm.loop.unroll.disable")])
    loop_id = ir.MDValue(module, [], name=str(len(module.metadata)))
    loop_id.operands = (loop_id, option)
    branch.set_metadata("llvm.loop", loop_id)


def _emit_span(builder: Any, codes: Any, weights: Any, length: Any) -> list[Any]:
    """Return the dot products over `length` quads. `codes` and `weights` are pointers."""

    def load_weight(row: Any, output: int) -> Any:
        offset = builder.add(builder.mul(row, row.type(TILE_OUTPUTS)), row.type(output))
        return _emit_broadcast(builder, builder.load(builder.gep(weights, [offset])))

    slots = [
        cgutils.alloca_once_value(builder, load_weight(length.type(0), output))
        for output in range(TILE_OUTPUTS)
    ]
    builder.assume(builder.icmp_signed(">", length, length.type(0)))
    with cgutils.for_range(builder, length) as loop:
        quad, body = loop.index, builder.block
        address = _emit_address(builder, codes, builder.mul(quad, quad.type(BLOCK_ROWS)))
        frames = builder.load(address, align=4)
        for output, slot in enumerate(slots):
            weight = load_weight(builder.add(quad, quad.type(1)), output)
            builder.store(_emit_accumulation(builder, builder.load(slot), frames, weight), slot)
    _disable_unrolling(body.terminator)
    return [_emit_total(builder, builder.load(slot)) for slot in slots]


@_define_operation(lambda *_: types.UniTuple(_Vector(types.float32), TILE_OUTPUTS))
def multiply_tile(builder: Any, codes: Any, weights: Any, indexes: Any, quad_count: Any) -> Any:
    """Return the exact dot products of `LANE_COUNT` frames and a tile of weight vectors.

    From the two flat `indexes` on, `codes` is `[quad, BLOCK_ROWS]` and `weights` is a tile of
    `QuantizedWeights`.
    """
    code_index, weight_index = cgutils.unpack_tuple(builder, indexes)
    codes, weights = builder.gep(codes, [code_index]), builder.gep(weights, [weight_index])
    integer = quad_count.type
    span_size = integer((1 + SPAN_QUADS) * TILE_OUTPUTS)
    length = _call_llvm(builder, "llvm.smin.i64", integer, quad_count, integer(SPAN_QUADS))
    totals = [
        cgutils.alloca_once_value(builder, value)
        for value in _emit_span(builder, codes, weights, length)
    ]
    with (
        cgutils.if_unlikely(builder, builder.icmp_signed(">", quad_count, length)),
        cgutils.for_range_slice(builder, length, quad_count, length) as (quad, span),
    ):
        values = _emit_span(
            builder,
            builder.gep(codes, [builder.mul(quad, integer(BLOCK_ROWS))]),
            builder.gep(weights, [builder.mul(builder.add(span, integer(1)), span_size)]),
            _call_llvm(builder, "llvm.smin.i64", integer, builder.sub(quad_count, quad), length),
        )
        for slot, value in zip(totals, values, strict=True):
            builder.store(builder.fadd(builder.load(slot), value), slot)
    return cgutils.pack_array(builder, [builder.load(slot) for slot in totals])
