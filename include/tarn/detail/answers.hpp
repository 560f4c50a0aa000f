// The bits by which two runs of a loop are told to have given the same result.
#pragma once

#include "tarn/detail/pack.hpp"

namespace tarn::detail {

// Appends the value's bits, without its padding. If the compiler can't tell padding from members,
// a struct that may have any is left out.
template <class T>
void add_bits_of(const T& value, std::vector<std::byte>& bits) {
  if constexpr (Sequence<T>) {
    add_bits_of(value.size(), bits);
    for (const typename T::value_type& item : value) add_bits_of(item, bits);
  } else if constexpr (Product<T>) {
    std::apply([&](const auto&... parts) { (add_bits_of(parts, bits), ...); }, value);
  } else if constexpr (kIs<T, std::optional>) {
    add_bits_of(value.has_value(), bits);
    if (value) add_bits_of(*value, bits);
  } else if constexpr (Plain<T>) {
    alignas(T) BytesOf<T> bytes;
    std::memcpy(bytes.data(), static_cast<const void*>(&value), sizeof bytes);
#if __has_builtin(__builtin_clear_padding)
    __builtin_clear_padding(reinterpret_cast<T*>(bytes.data()));
#else
    if (!std::has_unique_object_representations_v<T> && !std::is_same_v<T, double> &&
        !std::is_same_v<T, float>)
      return;
#endif
    for (const unsigned char byte : bytes) bits.push_back(std::byte{byte});
  }
}

// Whether it holds a struct, some of whose members a body may have left unset.
template <class T>
constexpr bool has_struct() {
  if constexpr (Sequence<T> || kIs<T, std::optional>) {
    return has_struct<typename T::value_type>();
  } else if constexpr (Product<T>) {
    return []<std::size_t... I>(std::index_sequence<I...>) {
      return (has_struct<std::remove_const_t<std::tuple_element_t<I, T>>>() || ...);
    }
    (std::make_index_sequence<std::tuple_size_v<T>>{});
  } else {
    return std::is_class_v<T>;
  }
}

template <class Result>
void add_bits_of_packed(const std::vector<std::byte>& result, std::vector<std::byte>& bits) {
  if constexpr (!std::is_void_v<Result>) {
    const std::byte* in = result.data();
    add_bits_of(unpack<Result>(in), bits);
  }
}

}  // namespace tarn::detail
