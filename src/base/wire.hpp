// The byte form of messages and stored records: fields in order, little-endian, with no tags.
//
// A struct lists its fields with TARN_FIELDS. Changing the fields of a stored struct, or the order
// of a stored variant's alternatives, changes a stored format and needs a new format version.
// A struct that a later format added as a field says so with `kSinceFormat`. Reading an earlier
// format leaves it as it was made.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <optional>
#include <string>
#include <tuple>
#include <type_traits>
#include <utility>
#include <variant>
#include <vector>

#include "base/buffer.hpp"

#define TARN_FIELDS(...)                          \
  auto fields() { return std::tie(__VA_ARGS__); } \
  auto fields() const { return std::tie(__VA_ARGS__); }

namespace tarn::wire {

static_assert(std::endian::native == std::endian::little);

template <class T>
concept Number = (std::is_arithmetic_v<T> && !std::is_same_v<T, bool>) || std::is_enum_v<T>;
template <class T>
concept Record = requires(T value) {
  value.fields();
};
template <class T>
concept Tuple = requires {
  std::tuple_size<T>::value;
};
template <class T>
concept Collection = !Tuple<T> && requires(T values) {
  values.size();
  values.clear();
};
template <class T>
concept NumberRun = Collection<T> && Number<typename T::value_type> && requires(T values) {
  values.data();
};
template <class T>
concept Map = requires {
  typename T::mapped_type;
};

class Writer {
 public:
  template <class T>
  void put(const T& value) {
    if constexpr (Number<T> || std::is_same_v<T, bool>) {
      append(&value, sizeof value);
    } else if constexpr (requires { value.write_to(*this); }) {
      value.write_to(*this);
    } else if constexpr (Record<T>) {
      put(value.fields());
    } else if constexpr (Tuple<T>) {
      std::apply([this](const auto&... parts) { (put(parts), ...); }, value);
    } else if constexpr (NumberRun<T>) {
      put(std::uint64_t{value.size()});
      append(value.data(), value.size() * sizeof(typename T::value_type));
    } else {
      static_assert(Collection<T>, "list this type's fields with TARN_FIELDS");
      put(std::uint64_t{value.size()});
      for (const auto& item : value) put(item);
    }
  }
  template <class T>
  void put(const std::optional<T>& value) {
    put(value.has_value());
    if (value) put(*value);
  }
  template <class... T>
  void put(const std::variant<T...>& value) {
    put(static_cast<std::uint8_t>(value.index()));
    std::visit([this](const auto& alternative) { put(alternative); }, value);
  }
  // A large buffer is referred to, not copied.
  void put(const Buffer& buffer);

  Payload finish() &&;

 private:
  void append(const void* data, std::size_t size) {
    open_.append(static_cast<const char*>(data), size);
  }

  Payload closed_;
  std::string open_;
};

// Reads untrusted bytes. After a fault, ok() is false and further reads change nothing.
class Reader {
 public:
  explicit Reader(Buffer input) : input_(std::move(input)) {}

  bool ok() const { return ok_; }
  std::size_t remaining() const { return input_.size() - position_; }
  // Says which stored format the rest of the input has. By default it is the latest.
  void set_format(std::uint32_t format) { format_ = format; }

  template <class T>
  void get(T& value) {
    if constexpr (Number<T>) {
      take(&value, sizeof value);
    } else if constexpr (requires { value.read_from(*this); }) {
      value.read_from(*this);
    } else if constexpr (Record<T>) {
      if constexpr (requires { T::kSinceFormat; }) {
        if (format_ < T::kSinceFormat) return;
      }
      auto fields = value.fields();
      get(fields);
    } else if constexpr (Tuple<T>) {
      std::apply([this](auto&... parts) { (get(parts), ...); }, value);
    } else if constexpr (NumberRun<T>) {
      value.resize(get_count(sizeof(typename T::value_type)));
      take(value.data(), value.size() * sizeof(typename T::value_type));
    } else {
      value.clear();
      for (std::size_t left = get_count(1); left > 0 && ok_; --left) get_item(value);
    }
  }
  void get(bool& value);
  template <class T>
  void get(std::optional<T>& value) {
    bool present = false;
    get(present);
    value.reset();
    if (present) get(value.emplace(T{}));
  }
  template <class... T>
  void get(std::variant<T...>& value) {
    std::uint8_t wanted = 0;
    get(wanted);
    ok_ = ok_ && wanted < sizeof...(T);
    std::uint8_t index = 0;
    ((index++ == wanted ? get(value.template emplace<T>()) : void()), ...);
  }
  // A large buffer becomes a slice of the input. A small one is copied, so as not to hold the
  // input.
  void get(Buffer& buffer);

 private:
  template <class T>
  void get_item(T& values) {
    if constexpr (Map<T>) {
      std::pair<typename T::key_type, typename T::mapped_type> item{};
      get(item);
      values.insert(values.end(), std::move(item));
    } else {
      typename T::value_type item{};
      get(item);
      values.insert(values.end(), std::move(item));
    }
  }
  // A count of items of at least `item_size` bytes, which the rest of the input can hold.
  std::size_t get_count(std::size_t item_size);
  void take(void* out, std::size_t size) {
    ok_ = ok_ && size <= remaining();
    if (!ok_ || size == 0) return;
    std::memcpy(out, input_.data() + position_, size);
    position_ += size;
  }

  Buffer input_;
  std::size_t position_ = 0;
  std::uint32_t format_ = UINT32_MAX;
  bool ok_ = true;
};

template <class T>
Payload encode(const T& value) {
  Writer writer;
  writer.put(value);
  return std::move(writer).finish();
}

template <class T>
Buffer encode_flat(const T& value) {
  return flatten(encode(value));
}

// Empty unless `input` is exactly one T. Enumerations are not checked for range.
template <class T>
std::optional<T> decode(Buffer input) {
  Reader reader(std::move(input));
  T value{};
  reader.get(value);
  if (!reader.ok() || reader.remaining() > 0) return std::nullopt;
  return value;
}

}  // namespace tarn::wire
