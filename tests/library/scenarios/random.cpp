// Seeded random programs, which must give the same bits as the serial model. FIRST_SEED and SEEDS
// choose which run.
#include <cstdlib>
#include <random>

#include "any_arrays.hpp"
#include "scenario.hpp"

namespace tarn::scenario {
namespace {

using detail::AnyDomain;
using Kind = Instruction::Kind;

// The map x -> scale * x + shift. Composing them is associative, but not commutative.
struct Affine {
  std::uint64_t scale = 1;
  std::uint64_t shift = 0;
  bool operator==(const Affine&) const = default;
};
constexpr auto kCompose = [](const Affine& first, const Affine& then) {
  return Affine{first.scale * then.scale, first.shift * then.scale + then.shift};
};
Affine affine_from(std::uint64_t hash) { return {hash | 1, hash >> 7}; }

double real_from(std::uint64_t hash) {
  return detail::from_bits<double>(value_from(hash, ElementType::float64, false));
}

// Gives `result(hash)` for each iteration of a script.
template <int Rank, class Function>
auto body_for(const Handles& handles, const Script& script, Function result) {
  return [handles, script, result](std::same_as<Index> auto... index) {
    ClusterMemory memory(handles);
    return result(script.run_at(memory, detail::widen<Rank>({index...}, 0)));
  };
}

constexpr Index kZeros = 1 << 20;

[[gnu::noinline]] std::uint64_t run_script(const Handles& handles, const Script& script,
                                           Point4 index) {
  ClusterMemory memory(handles);
  return script.run_at(memory, index);
}

// Likewise, but it begins with a scattered read or call, so that a long loop's iterations are sent
// to their data and run the script there.
template <int Rank>
auto visitor_for(const Handles& handles, const Script& script, const Array<Index, 1>& zeros,
                 bool calls) {
  return [=](std::same_as<Index> auto... indices) {
    const Point4 index = detail::widen<Rank>({indices...}, 0);
    const auto spot =
        static_cast<Index>(mix(index[3], index[0] + 31 * index[1] + 997 * index[2]) % kZeros);
    const auto run = [=] {
      const Index zero = zeros(spot);
      return affine_from(zero + run_script(handles, script, index));
    };
    return calls ? on(zeros(spot), run) : run();
  };
}

struct Abandoned {};

class RandomProgram {
 public:
  explicit RandomProgram(std::uint64_t seed) : random_(seed), wild_(one_in(3)) {
    const AnyDomain common = random_domain();
    for (int k = 0; k < kArrays; ++k) {
      const std::string name = "random/" + std::to_string(k);
      const AnyDomain domain = one_in(3) ? random_domain() : common;
      const auto type = static_cast<ElementType>(one_in(2) ? 8 + below(2) : below(8));
      tarn::remove(name);
      handles_.at(k) = {type, detail::create(name, type, domain, {})};
      shapes_.at(k) = {type, domain.extents};
      model_.values.at(k).resize(shapes_.at(k).size());
    }
  }

  void run() {
    for (int turn = 0; turn < 8 && !::testing::Test::HasFailure(); ++turn) {
      one_in(2) ? run_step() : run_operation();
      if (one_in(3)) compare_arrays();
    }
    compare_arrays();
  }

 private:
  Index below(Index limit) { return static_cast<Index>(random_() % limit); }
  bool one_in(Index count) { return below(count) == 0; }

  AnyDomain random_domain() {
    constexpr std::array<Index, kMaxRank> kLongest{30'000, 220, 45, 19};
    AnyDomain domain{static_cast<int>(1 + below(kMaxRank)), static_cast<Distribution>(below(3))};
    const bool chosen = !one_in(3);
    domain.extents.fill(1);
    domain.block.fill(chosen ? 1 : 0);
    for (int axis = kMaxRank - domain.rank; axis < kMaxRank; ++axis) {
      const Index extent = one_in(40) ? 0 : 1 + below(one_in(6) ? 3 : kLongest.at(domain.rank - 1));
      domain.extents.at(axis) = extent;
      if (chosen) domain.block.at(axis) = 1 + extent / 8 + below(extent / (1 + below(4)) + 2);
    }
    return domain;
  }

  AnyDomain loop_domain() {
    return one_in(5) ? random_domain() : handles_.at(below(kArrays)).array.domain;
  }

  Script random_script() {
    constexpr std::array kKinds{Kind::kRead,   Kind::kRead, Kind::kRead, Kind::kAssign,
                                Kind::kAssign, Kind::kAdd,  Kind::kAdd,  Kind::kCall};
    Script script{.shapes = shapes_, .wild = wild_, .hash = random_()};
    script.end = static_cast<int>(1 + below(std::ssize(script.instructions)));
    const Index favourite = below(kArrays);
    for (Instruction& instruction : script.instructions) {
      instruction = {kKinds.at(below(kKinds.size())),
                     static_cast<Instruction::Place>(one_in(3) ? 0 : below(5)),
                     static_cast<std::uint8_t>(one_in(2) ? favourite : below(kArrays)),
                     static_cast<std::uint8_t>(below(5)),
                     std::array{1U, 1U, 1U, 2U, 50U, 2000U}.at(below(6))};
      if (one_in(50)) instruction = {.kind = Kind::kThrow, .one_in = 1000};
    }
    return script;
  }

  Box<kMaxRank> random_box(const Shape& shape) {
    Box<kMaxRank> box{{}, shape.extents};
    for (int axis = 0; axis < kMaxRank; ++axis) {
      if (shape.extents.at(axis) < 2 || one_in(2)) continue;
      box.first.at(axis) = below(shape.extents.at(axis));
      box.extents.at(axis) = below(shape.extents.at(axis) - box.first.at(axis) + 1);
    }
    return box;
  }

  void run_step() {
    const Model before = model_;
    const auto closure = [&] {
      for (Index left = below(6); left > 0; --left) run_operation();
      if (one_in(6)) throw Abandoned{};
    };
    in_step_ = true;
    try {
      one_in(2) ? step(closure) : void(step_async(closure));
    } catch (const Abandoned&) {
      model_ = before;
    }
    in_step_ = false;
  }

  void run_operation() {
    const Index choice = below(12);
    const int array = static_cast<int>(below(kArrays));
    if (choice == 0) return get(array, random_box(shapes_.at(array)));
    if (choice == 1) return put(array, random_box(shapes_.at(array)));
    if (choice <= 3) return use_elements();
    if (choice == 4) return call(array);
    const AnyDomain domain = loop_domain();
    const Script script = random_script();
    const Model::Ran ran = model_.loop(domain.extents, script);
    with_rank(domain.rank, [&](auto rank) {
      const Domain<rank> over = typed<rank>(domain);
      const std::string error = error_from([&] {
        const auto affine = [](std::uint64_t hash) { return affine_from(hash); };
        const auto visitor = visitor_for<rank>(handles_, script, zeros_, one_in(2));
        if (choice == 5 && one_in(2)) return reduce_in_order(over, visitor, ran.hashes);
        if (choice == 5)
          return reduce_in_order(over, body_for<rank>(handles_, script, affine), ran.hashes);
        if (choice >= 10) return forall(over, visitor);
        if (choice == 6 && over.size() > 0) return reduce_several(over, script, ran.hashes);
        forall(over, body_for<rank>(handles_, script, [](std::uint64_t) {}));
      });
      EXPECT_THAT(error, HasSubstr(ran.failed ? failure_at(domain, *ran.failed) : "no error"));
    });
  }

  static std::string failure_at(const AnyDomain& domain, Index position) {
    const Point4 index = Shape{.extents = domain.extents}.index_at(position);
    std::string text = "at index (";
    for (int axis = kMaxRank - domain.rank; axis < kMaxRank; ++axis)
      text += std::to_string(index.at(axis)) + (axis + 1 < kMaxRank ? ", " : "), ");
    return text + "the body threw: as planned";
  }

  template <int Rank, class Body>
  void reduce_in_order(const Domain<Rank>& domain, const Body& body,
                       const std::vector<std::uint64_t>& hashes) {
    if (domain.size() == 0) return;
    const Affine got = reduce(domain, kCompose, body);
    Affine expected;
    for (const std::uint64_t hash : hashes) expected = kCompose(expected, affine_from(hash));
    EXPECT_TRUE(got == expected);
  }

  template <int Rank>
  void reduce_several(const Domain<Rank>& domain, const Script& script,
                      const std::vector<std::uint64_t>& hashes) {
    const auto values = [](std::uint64_t hash) {
      return std::tuple(real_from(hash), static_cast<std::int8_t>(hash), real_from(hash), hash);
    };
    const auto [total, least, most, wrapped] =
        reduce(domain, std::tuple(sum, minloc, max, sum), body_for<Rank>(handles_, script, values));
    std::vector<Bits> reals;
    reals.reserve(hashes.size());
    for (const std::uint64_t hash : hashes) reals.push_back(detail::to_bits(real_from(hash)));
    EXPECT_EQ(detail::to_bits(total), sum_of(ElementType::float64, detail::to_bits(-0.0), reals));
    const auto lowest =
        std::ranges::min_element(hashes, {}, [&](auto h) { return std::get<1>(values(h)); });
    EXPECT_EQ(least.value, static_cast<std::int8_t>(*lowest));
    EXPECT_EQ(
        Shape{.extents = domain.erased().extents}.position_of(detail::widen<Rank>(least.index, 0)),
        lowest - hashes.begin());
    EXPECT_EQ(most, real_from(std::ranges::max(hashes, {}, real_from)));
    EXPECT_EQ(wrapped, sum_of(ElementType::uint64, 0, hashes));
  }

  void call(int array) {
    const Shape& shape = shapes_.at(array);
    if (shape.size() == 0) return;
    Script script = random_script();
    const Model::Ran ran = model_.loop({1, 1, 1, 1}, script);
    for (int axis = 0; axis < kMaxRank; ++axis) script.hash = mix(script.hash, 0);
    const Point4 anchor = shape.index_at(below(shape.size()));
    const std::string error = error_from(
        [&] { EXPECT_EQ(ClusterMemory(handles_).call(array, anchor, script), ran.hashes.at(0)); });
    EXPECT_THAT(error, HasSubstr(ran.failed ? "as planned" : "no error"));
  }

  // Each is an operation of its own, so each increment is rounded.
  void use_elements() {
    ClusterMemory cluster(handles_);
    const Index few = 1 + below(20);
    for (Index left = below(in_step_ ? 400 : 12); left > 0; --left) {
      const int array = static_cast<int>(below(kArrays));
      const Shape& shape = shapes_.at(array);
      if (shape.size() == 0) continue;
      const Index position = static_cast<Index>(mix(below(few), 0) % shape.size());
      const Point4 index = shape.index_at(position);
      const Bits value = value_from(random_(), shape.type, wild_);
      Bits& expected = model_.values.at(array)[position];
      if (one_in(5)) {
        EXPECT_EQ(canonical(cluster.read(array, index), shape.type),
                  canonical(expected, shape.type));
      } else if (one_in(4)) {
        cluster.assign(array, index, expected = value);
      } else {
        cluster.add(array, index, value);
        expected = sum_of(shape.type, expected, {value});
      }
    }
  }

  std::vector<Bits*> elements_in(int array, const Box<kMaxRank>& box) {
    const detail::Lattice indices{box.first, box.extents};
    std::vector<Bits*> elements(indices.size());
    for (Index k = 0; k < indices.size(); ++k)
      elements[k] = &model_.values.at(array)[shapes_.at(array).position_of(indices.at(k))];
    return elements;
  }

  void get(int array, const Box<kMaxRank>& box) {
    const ElementType type = shapes_.at(array).type;
    const std::vector<Bits> got = handles_.at(array).get(box);
    const std::vector<Bits*> expected = elements_in(array, box);
    ASSERT_EQ(got.size(), expected.size());
    for (std::size_t k = 0; k < got.size(); ++k)
      ASSERT_EQ(canonical(got[k], type), canonical(*expected[k], type))
          << "at " << k << " in array " << array << " of " << name_of(type);
  }

  void put(int array, const Box<kMaxRank>& box) {
    std::vector<Bits> values;
    for (Bits* element : elements_in(array, box))
      values.push_back(*element = value_from(random_(), shapes_.at(array).type, wild_));
    handles_.at(array).put(box, values);
  }

  void compare_arrays() {
    for (int array = 0; array < kArrays; ++array) get(array, {{}, shapes_.at(array).extents});
  }

  std::mt19937_64 random_;
  const bool wild_;
  bool in_step_ = false;
  const Array<Index, 1> zeros_ =
      fresh<Index>("random/zeros", Domain{kZeros}.distributed(Distribution::block, {4096}));
  Handles handles_;
  std::array<Shape, kArrays> shapes_;
  Model model_;
};

std::uint64_t setting(const char* name, std::uint64_t otherwise) {
  const char* text = std::getenv(name);
  return text == nullptr ? otherwise : std::stoull(text);
}

TEST(Random, ProgramsAgreeWithTheSerialModel) {
  const std::uint64_t first = setting("FIRST_SEED", 0);
  for (std::uint64_t seed = first; seed < first + setting("SEEDS", 25) && !HasFailure(); ++seed) {
    SCOPED_TRACE("FIRST_SEED=" + std::to_string(seed));
    EXPECT_EQ(error_from([&] { RandomProgram(seed).run(); }), "no error");
  }
}

}  // namespace
}  // namespace tarn::scenario
