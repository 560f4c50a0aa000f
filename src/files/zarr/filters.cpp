#include "files/zarr/filters.hpp"

#include "files/encoding.hpp"

namespace tarn::files::zarr {
namespace {

struct NumberType {
  ElementType type;
  bool big_endian = false;
};

NumberType type_in(const Json& configuration, const char* key, NumberType usual) {
  const Json given = configuration.value(key, Json());
  if (given.is_null()) return usual;
  const auto name = given.get<std::string>();
  const auto type = type_named(name.substr(name.find_first_of("<>|") == 0 ? 1 : 0));
  if (!type) fail(R"(its filter has the {} "{}", which is unsupported)", key, name);
  return {*type, name.starts_with('>')};
}

// As NumPy's astype(), except that a float that no integer can take is an error.
template <class To, class From>
To cast(From value) {
  if constexpr (std::is_floating_point_v<From> && std::is_integral_v<To>) {
    if (!can_hold<To>(std::trunc(value)))
      fail("its filter gives {}, which its type can't hold", value);
  }
  return static_cast<To>(value);
}

// `convert(value, previous result)` gives each result, which is then cast.
template <class Convert>
Codec elementwise(NumberType from, NumberType to, Convert convert) {
  const auto undo = [=](Data input, std::size_t limit) {
    const std::size_t count = input.size() / size_of(from.type);
    if (input.size() % size_of(from.type) != 0 || count > limit)
      fail("it is truncated or damaged (its filter cannot decode it)");
    if (from.big_endian) swap_bytes(input, size_of(from.type));
    Data output(count * size_of(to.type));
    with_element_type(from.type, [&]<class From>(From) {
      with_element_type(to.type, [&]<class To>(To previous) {
        const auto* values = reinterpret_cast<const From*>(input.data());
        auto* results = reinterpret_cast<To*>(output.data());
        previous = 0;
        for (std::size_t k = 0; k < count; ++k)
          results[k] = previous = cast<To>(convert(values[k], previous));
      });
    });
    if (to.big_endian) swap_bytes(output, size_of(to.type));
    return output;
  };
  return {undo, (size_of(from.type) + size_of(to.type) - 1) / size_of(to.type), true};
}

}  // namespace

std::optional<Codec> filter_for(const std::string& id, const Json& configuration,
                                ElementType type) {
  const bool is_cast = id == "astype";
  if (!is_cast && id != "quantize" && id != "delta" && id != "fixedscaleoffset")
    return std::nullopt;
  const NumberType to = type_in(configuration, is_cast ? "decode_dtype" : "dtype", {type});
  const NumberType from = type_in(configuration, is_cast ? "encode_dtype" : "astype", to);
  if (id == "delta") {
    return elementwise(from, to, []<class From, class To>(From step, To previous) {
      // Integers wrap.
      using Sum = std::conditional_t<std::is_integral_v<To>, std::uint64_t, To>;
      return static_cast<Sum>(previous) + static_cast<Sum>(cast<To>(step));
    });
  }
  if (id != "fixedscaleoffset")
    return elementwise(from, to, [](auto value, auto) { return value; });
  const auto scale = configuration.at("scale").get<double>();
  const auto offset = configuration.at("offset").get<double>();
  if (scale == 0) fail("its fixedscaleoffset has a scale of 0");
  return elementwise(from, to, [=]<class From>(From value, auto) {
    using Real = std::conditional_t<std::is_same_v<From, float>, float, double>;  // As in NumPy.
    return static_cast<Real>(value) / static_cast<Real>(scale) + static_cast<Real>(offset);
  });
}

}  // namespace tarn::files::zarr
