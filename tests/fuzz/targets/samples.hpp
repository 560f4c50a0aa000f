// Well-formed bytes of any type that has a wire form, with small numbers in its fields.
#pragma once

#include "base/check.hpp"
#include "base/status.hpp"
#include "base/wire.hpp"
#include "fuzz/target.hpp"
#include "history/part.hpp"
#include "simworld/random.hpp"
#include "store/catalog/outcomes.hpp"

namespace tarn::fuzz {

class Sampler {
 public:
  template <class T>
  std::string bytes_of() {
    T value{};
    fill(value);
    return std::string(wire::encode_flat(value).text());
  }

 private:
  template <class T>
  void fill(T& value) {
    if constexpr (wire::Number<T> || std::is_same_v<T, bool>) {
      value = static_cast<T>(random_.below(3));
    } else if constexpr (wire::Record<T>) {
      auto fields = value.fields();
      fill(fields);
    } else if constexpr (wire::Tuple<T>) {
      std::apply([this](auto&... parts) { (fill(parts), ...); }, value);
    } else if constexpr (wire::Map<T>) {
      add_items<std::pair<typename T::key_type, typename T::mapped_type>>(value);
    } else {
      add_items<typename T::value_type>(value);
    }
  }
  template <class T>
  void fill(std::optional<T>& value) {
    if (random_.below(2) == 0) fill(value.emplace(T{}));
  }
  template <class... T>
  void fill(std::variant<T...>& value) {
    const std::size_t wanted = random_.below(sizeof...(T));
    std::size_t index = 0;
    ((index++ == wanted ? fill(value.template emplace<T>()) : void()), ...);
  }
  void fill(Status& value) {
    auto fields = std::tie(value.code, value.message, value.reason, value.subject);
    fill(fields);
  }
  void fill(history::Moment&) {}
  void fill(catalog::Outcomes& value) {
    for (auto left = random_.below(3); left > 0; --left) {
      std::pair<CallId, catalog::Outcome> call;
      fill(call);
      static_cast<void>(value.once(call.first, 0, [&] { return call.second; }));
    }
  }
  void fill(Buffer& value) { value = Buffer::adopt(std::string(8 * random_.below(3), '\1')); }

  template <class Item, class T>
  void add_items(T& values) {
    for (auto left = random_.below(3); left > 0; --left) {
      Item item{};
      fill(item);
      values.insert(values.end(), std::move(item));
    }
  }

  sim::Random random_{1};
};

// Whatever decodes must encode to bytes that decode again.
template <class T>
bool survives_decoding(std::string_view input) {
  const std::optional<T> value = wire::decode<T>(Buffer::copy_of(input));
  TARN_CHECK(!value || wire::decode<T>(wire::encode_flat(*value)).has_value());
  return value.has_value();
}

// A target for several types, of which an input's first byte picks one.
template <class... T>
struct AnyOf {
  static bool run(std::string_view input) {
    constexpr std::array kDecoders{survives_decoding<T>...};
    const std::size_t choice = take_choice(input, kDecoders.size());
    return kDecoders[choice](input);
  }

  static Inputs seeds() {
    Sampler sampler;
    Inputs inputs;
    for (int round = 0; round < 4; ++round) {
      char choice = 0;
      (inputs.push_back(choice++ + sampler.bytes_of<T>()), ...);
    }
    return inputs;
  }
};

}  // namespace tarn::fuzz
