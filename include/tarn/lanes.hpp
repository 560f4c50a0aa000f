// Heavy arithmetic on a few numbers, which the runtime gathers from many iterations into vector
// lanes.
#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <concepts>
#include <cstddef>
#include <cstring>
#include <tuple>
#include <type_traits>
#include <utility>

#include "tarn/detail/context.hpp"
#include "tarn/detail/number_traits.hpp"
#include "tarn/detail/pack.hpp"
#include "tarn/detail/staged.hpp"
#include "tarn/detail/vectors.hpp"

namespace tarn::detail {
template <class T, int Bytes>
struct Pack;
}  // namespace tarn::detail
TARN_HAS_TRAITS_OF_NUMBER((tarn::detail::Pack<T, Bytes>), class T, int Bytes)
// NOLINTBEGIN(cert-dcl58-cpp): a function may choose its tolerance by these.
template <class T, int Bytes>
struct std::is_same<tarn::detail::Pack<T, Bytes>, T> : std::true_type {};
template <class T, int Bytes>
struct std::is_same<T, tarn::detail::Pack<T, Bytes>> : std::true_type {};
template <class T, int Bytes>
inline constexpr bool std::is_same_v<tarn::detail::Pack<T, Bytes>, T> = true;
template <class T, int Bytes>
inline constexpr bool std::is_same_v<T, tarn::detail::Pack<T, Bytes>> = true;
// NOLINTEND(cert-dcl58-cpp)

namespace tarn {
namespace detail {

// Several vectors, so that a chain of dependent operations has others to overlap with. A function
// can see this size, so it is the same for every width of vector.
inline constexpr int kPackBytes = 256;

// One number from each of many calls. Each operation rounds every lane as it would the number
// alone.
template <class T, int Bytes>
struct alignas(64) Pack {
  static constexpr int kVectorsInPack = kPackBytes / Bytes;
  using Vector = typename VectorOf<T, Bytes>::Type;
  static constexpr int kPerVector = Bytes / sizeof(T);
  static constexpr int kLanes = kVectorsInPack * kPerVector;
  using Bits = decltype(Vector{} < Vector{});

  // A condition in each lane. Both sides of && and || are always evaluated.
  struct alignas(64) Mask {
    friend Mask operator&&(Mask a, const Mask& b) {
      each([&](int k) { a.parts[k] &= b.parts[k]; });
      return a;
    }
    friend Mask operator||(Mask a, const Mask& b) {
      each([&](int k) { a.parts[k] |= b.parts[k]; });
      return a;
    }
    friend Mask operator!(Mask a) {
      each([&](int k) { a.parts[k] = ~a.parts[k]; });
      return a;
    }

    Bits parts[kVectorsInPack];
  };

  Pack() = default;
  // A double would widen the arithmetic of a lone float, so it can't be mixed with a pack of
  // floats.
  template <class Number>
  requires(!std::is_class_v<Number>) &&
      (std::integral<Number> || (std::floating_point<Number> && sizeof(Number) <= sizeof(T)))
          Pack(Number number) {  // NOLINT(google-explicit-constructor)
    each([&](int k) { parts[k] = static_cast<T>(number) - Vector{}; });
  }

  template <class Function>
  static void each(Function function) {
#pragma GCC unroll 16
    for (int k = 0; k < kVectorsInPack; ++k) function(k);
  }

#define TARN_PACK_ARITHMETIC(op)                                      \
  Pack& operator op##=(const Pack& other) {                           \
    each([&](int k) { parts[k] op## = other.parts[k]; });             \
    return *this;                                                     \
  }                                                                   \
  friend Pack operator op(const Pack& a, const Pack& b) {             \
    Pack result;                                                      \
    each([&](int k) { result.parts[k] = a.parts[k] op b.parts[k]; }); \
    return result;                                                    \
  }
#define TARN_PACK_COMPARISON(op)                                    \
  friend Mask operator op(const Pack& a, const Pack& b) {           \
    Mask mask;                                                      \
    each([&](int k) { mask.parts[k] = a.parts[k] op b.parts[k]; }); \
    return mask;                                                    \
  }
  TARN_PACK_ARITHMETIC(+)
  TARN_PACK_ARITHMETIC(-)
  TARN_PACK_ARITHMETIC(*)
  TARN_PACK_ARITHMETIC(/)
  TARN_PACK_COMPARISON(<)
  TARN_PACK_COMPARISON(<=)
  TARN_PACK_COMPARISON(>)
  TARN_PACK_COMPARISON(>=)
  TARN_PACK_COMPARISON(==)
  TARN_PACK_COMPARISON(!=)
#undef TARN_PACK_ARITHMETIC
#undef TARN_PACK_COMPARISON

  friend Pack operator+(const Pack& a) { return a; }
  friend Pack operator-(const Pack& a) {
    Pack result;
    each([&](int k) { result.parts[k] = -a.parts[k]; });
    return result;
  }
  friend Pack where(const Mask& mask, const Pack& a, const Pack& b) {
    Pack result;
    each([&](int k) { result.parts[k] = mask.parts[k] ? a.parts[k] : b.parts[k]; });
    return result;
  }
  friend Pack min(const Pack& a, const Pack& b) { return where(b < a, b, a); }
  friend Pack max(const Pack& a, const Pack& b) { return where(a < b, b, a); }
  // See lane_math for floats.
  friend Pack sqrt(const Pack& a) requires std::same_as<T, double> { return a.root(); }

  Pack magnitude() const {
    const Pack sign = -T{0};
    Pack result;
    each([&](int k) { result.parts[k] = Vector(Bits(parts[k]) & ~Bits(sign.parts[k])); });
    return result;
  }
  Pack root() const {
    return map([](T value) { return std::sqrt(value); });
  }

  template <class Function>
  Pack map(Function function) const {
    Pack result;
    for (int lane = 0; lane < kLanes; ++lane) result.set(lane, function(get(lane)));
    return result;
  }
  T get(int lane) const { return parts[lane / kPerVector][lane % kPerVector]; }
  void set(int lane, T value) { parts[lane / kPerVector][lane % kPerVector] = value; }

  Vector parts[kVectorsInPack];
};

// For a lone number, these names without `using std::` are C's functions of an int and of a double.
// So a pack's are found only through std, and a function that would differ does not compile.
namespace lane_math {
template <class T, int Bytes>
Pack<T, Bytes> abs(const Pack<T, Bytes>& a) {
  return a.magnitude();
}
template <class T, int Bytes>
Pack<T, Bytes> sqrt(const Pack<T, Bytes>& a) {
  return a.root();
}
}  // namespace lane_math

// An argument or result: a number, or a std::array of them.
template <class Value>
struct Laned {
  static_assert(std::is_same_v<Value, float> || std::is_same_v<Value, double>,
                "tarn::lanes takes and gives floats, doubles and std::arrays of them");
  using Number = Value;
  template <int Bytes>
  using Packed = Pack<Value, Bytes>;

  template <class AnyPack>
  static void put(AnyPack& pack, int lane, const std::byte*& in) {
    Value value;
    std::memcpy(&value, std::exchange(in, in + sizeof value), sizeof value);
    pack.set(lane, value);
  }
  template <class AnyPack>
  static void take(const AnyPack& pack, int lane, std::byte*& out) {
    const Value value = pack.get(lane);
    std::memcpy(std::exchange(out, out + sizeof value), &value, sizeof value);
  }
};

template <class Value, std::size_t kCount>
struct Laned<std::array<Value, kCount>> {
  using Number = typename Laned<Value>::Number;
  template <int Bytes>
  using Packed = std::array<typename Laned<Value>::template Packed<Bytes>, kCount>;

  template <class Packs>
  static void put(Packs& packs, int lane, const std::byte*& in) {
    for (auto& pack : packs) Laned<Value>::put(pack, lane, in);
  }
  template <class Packs>
  static void take(const Packs& packs, int lane, std::byte*& out) {
    for (const auto& pack : packs) Laned<Value>::take(pack, lane, out);
  }
};

// Some calls' arguments, one call after another, and space for their results.
struct LaneCalls {
  const std::byte* arguments = nullptr;
  std::byte* results = nullptr;
  int count = 0;
};

struct LaneKernel {
  std::size_t argument_size = 0;
  std::size_t result_size = 0;
  void (*const* run)(const LaneCalls&) = nullptr;  // By vector level.
};

// The caller fills the space that the first returns with its arguments. The second returns the
// result.
std::byte* lane_space(const LaneKernel& kernel);
const std::byte* run_in_lane();

template <class Function, class Result, class... Arguments>
struct InLanes {
  static_assert(
      (std::is_same_v<typename Laned<Result>::Number, typename Laned<Arguments>::Number> && ...),
      "all of a function's numbers must have one type");
  static constexpr std::size_t kArgumentSize = (sizeof(Arguments) + ...);

  template <int Bytes>
  static void run(const LaneCalls& calls) {
    constexpr int kLanes = Pack<typename Laned<Result>::Number, Bytes>::kLanes;
    for (int first = 0; first < calls.count; first += kLanes) {
      const int used = std::min(kLanes, calls.count - first);
      const auto run_on = [&](typename Laned<Arguments>::template Packed<Bytes>&&... packs) {
        for (int lane = 0; lane < kLanes; ++lane) {
          const std::byte* in =
              calls.arguments + (first + std::min(lane, used - 1)) * kArgumentSize;
          (Laned<Arguments>::put(packs, lane, in), ...);
        }
        const typename Laned<Result>::template Packed<Bytes> results = Function{}(packs...);
        std::byte* out = calls.results + first * sizeof(Result);
        for (int lane = 0; lane < used; ++lane) Laned<Result>::take(results, lane, out);
      };
      run_on(typename Laned<Arguments>::template Packed<Bytes>{}...);
    }
  }

  static constexpr LaneKernel kKernel{kArgumentSize, sizeof(Result),
                                      Versions<InLanes, const LaneCalls&>::kAll.data()};

  // Outside a body, the function is given packs too.
  [[gnu::noinline]] static Result run_alone(Arguments... arguments) {
    std::array<std::byte, kArgumentSize> in;
    pack_into(in.data(), arguments...);
    Result result{};
    kKernel.run[vector_level()]({in.data(), reinterpret_cast<std::byte*>(&result), 1});
    return result;
  }
};

}  // namespace detail

// `condition ? a : b`, for a function that is generic over its number type. Call it as `where`,
// after `using tarn::where`; and likewise std::abs, std::sqrt, std::min and std::max.
template <std::floating_point T>
requires(!std::is_class_v<T>) T where(bool condition, T a, T b) { return condition ? a : b; }

// Returns `function(arguments...)`, with the same bits. In a body, calls from many iterations are
// run together in vector lanes, which is several times quicker for long chains of dependent
// arithmetic.
//
// The function captures nothing, throws nothing, and is generic over its number type. Its arguments
// and result are floats or doubles, or std::arrays of them.
template <class Function, class... Arguments>
auto lanes(Function function, const Arguments&... arguments) {
  static_assert(std::is_empty_v<Function>,
                "the function can't capture: pass what it needs as arguments");
  using Result = decltype(function(arguments...));
  using InLanes = detail::InLanes<Function, Result, Arguments...>;
  if (is_in(detail::Version::kStaged))
    return detail::staged::lanes<Result>(InLanes::kKernel, arguments...);
  if (!detail::context.in_body) return InLanes::run_alone(arguments...);
  detail::pack_into(detail::lane_space(InLanes::kKernel), arguments...);
  Result result;
  std::memcpy(&result, detail::run_in_lane(), sizeof result);
  return result;
}

}  // namespace tarn

namespace std {                       // NOLINT(cert-dcl58-cpp)
using tarn::detail::lane_math::abs;   // NOLINT(misc-unused-using-decls)
using tarn::detail::lane_math::sqrt;  // NOLINT(misc-unused-using-decls)
}  // namespace std
