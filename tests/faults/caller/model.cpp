#include "faults/caller/model.hpp"

#include <fmt/format.h>

#include <cstring>

namespace tarn::faults {
namespace {

constexpr std::string_view kPrefix = "faults/model-";

std::string name_of(std::uint32_t number, std::string_view part) {
  return fmt::format("{}{}/{}", kPrefix, number, part);
}

// Calls `visit(name, array...)` with each of the models' arrays.
void each_array(const auto& visit, auto&... models) {
  visit("hits", models.hits...);
  visit("marks", models.marks...);
  visit("heat", models.heat...);
  visit("rain", models.rain...);
  visit("means", models.means...);
  visit("profile", models.profile...);
  visit("found", models.found...);
  visit("called", models.called...);
  visit("field", models.field...);
}

template <class T>
Value weigh(T element, Value salt, Index place) {
  Value bits = 0;
  std::memcpy(&bits, &element, sizeof element);
  return scrambled(bits) * (hash(salt, place) | 1);
}

template <class T, int Rank>
Later<Value> reduce_digest(const Array<T, Rank>& array, Value salt) {
  return reduce_later(array.domain(), sum, [=](auto... index) {
    Index place = 0;
    int axis = 0;
    ((place = place * array.domain().extents()[axis++] + index), ...);
    return weigh<T>(array(index...), salt, place);
  });
}

}  // namespace

// The field comes last, so a model that is listed is complete.
Model create_model(Actor& actor, std::uint32_t number, Index scale) {
  Model model{{scale * Shape::kRowsPerScale}};
  const Index rows = model.shape.rows;
  const auto make = [&]<int Rank>(auto& array, const char* part, const Domain<Rank>& domain,
                                  const Point<Rank>& block, bool may_be_cyclic = false) {
    constexpr std::array kWays{Distribution::block, Distribution::block, Distribution::block_cyclic,
                               Distribution::cyclic};
    const Distribution way = kWays.at(actor.below(may_be_cyclic ? 4 : 3));
    ensure(actor, array, name_of(number, part), domain.distributed(way, block));
  };
  const Domain plane{rows, Shape::kWidth};
  constexpr std::array<Point<3>, 4> kBlocks{{{8, 16, 32}, {8, 32, 64}, {3, 20, 100}, {8, 64, 128}}};
  make(model.hits, "hits", plane, {32, 64});
  make(model.marks, "marks", plane, {32, 64}, true);
  make(model.heat, "heat", plane, {16, 128});
  make(model.rain, "rain", plane, {64, 64}, true);
  make(model.means, "means", plane, {32, 64});
  make(model.profile, "profile", Domain{rows}, {32});
  make(model.found, "found", Domain{model.shape.lookups()}, {8192});
  make(model.called, "called", Domain{model.shape.calls()}, {1024});
  make(model.field, "field", Domain{Shape::kLevels, rows, Shape::kWidth},
       kBlocks.at(actor.below(kBlocks.size())));
  return model;
}

Model open_model(std::uint32_t number) {
  Model model;
  each_array(
      [&]<class T, int Rank>(const char* part, Array<T, Rank>& array) {
        array = open<T, Rank>(name_of(number, part));
      },
      model);
  model.shape.rows = model.field.domain().extents()[1];
  return model;
}

std::vector<std::uint32_t> list_models() {
  std::vector<std::uint32_t> numbers;
  for (const Description& array : list(std::string(kPrefix))) {
    if (!array.name.ends_with("/field")) continue;
    numbers.push_back(std::stoul(array.name.substr(kPrefix.size())));
  }
  std::ranges::sort(numbers);
  return numbers;
}

Mirror get_mirror(const Model& model) {
  Mirror mirror{model.shape};
  const auto copy = [](const char*, auto& plain, const auto& array) {
    plain = {array.domain().extents(), array.get()};
  };
  step([&] { each_array(copy, mirror, model); });
  return mirror;
}

Value reduce_digest(const Model& model) {
  std::vector<Later<Value>> parts;
  const auto add = [&](const char*, const auto& array) {
    parts.push_back(reduce_digest(array, parts.size() + 1));
  };
  step(deferred, [&] { each_array(add, model); });
  Value digest = 0;
  for (const Later<Value>& part : parts) digest += part.get();
  return digest;
}

Value digest_of(const Mirror& mirror) {
  Value digest = 0;
  Value salt = 0;
  const auto add = [&](const char*, const auto& plain) {
    ++salt;
    Index place = 0;
    for (const auto element : plain.values) digest += weigh(element, salt, place++);
  };
  each_array(add, mirror);
  return digest;
}

std::string describe_difference(const Mirror& found, const Mirror& expected) {
  std::string text;
  const auto compare = [&](const char* part, const auto& one, const auto& other) {
    Index count = 0;
    for (std::size_t k = 0; k < one.values.size(); ++k) {
      if (weigh(one.values[k], 0, 0) == weigh(other.values[k], 0, 0) || count++ > 0) continue;
      text += fmt::format(" element {} of {} is {} and not {},", k, part, one.values[k],
                          other.values[k]);
    }
    if (count > 0) text += fmt::format(" and {} differ in all;", count);
  };
  each_array(compare, found, expected);
  return text;
}

}  // namespace tarn::faults
