// Bodies that work on lines, tiles and boxes, and the scans, selections and sorts that are built on
// them. Shapes, layouts and bodies are drawn, and each result is compared with a serial model's.
#include <cmath>
#include <map>
#include <numeric>
#include <random>

#include "any_arrays.hpp"
#include "scenario.hpp"

namespace tarn::scenario {
namespace {

using detail::Lattice;

// An array, and the values that it should have.
template <class T, int Rank>
struct Mirrored {
  Index place_of(const Point<Rank>& index) const {
    Index place = 0;
    for (int a = 0; a < Rank; ++a) place = place * array.domain().extent(a) + index[a];
    return place;
  }
  T& operator[](const Point<Rank>& index) { return values[place_of(index)]; }
  bool is_right() const {
    const std::vector<T> found = array.get();
    return std::ranges::equal(std::as_bytes(std::span(found)), std::as_bytes(std::span(values)));
  }

  Array<T, Rank> array;
  std::vector<T> values;
};

template <int Rank>
void each_index(const Box<Rank>& box, const auto& visit) {
  const Lattice all{detail::widen<Rank>(box.first, 0), detail::widen<Rank>(box.extents, 1)};
  for (Index k = 0; k < all.size(); ++k) visit(detail::narrow<Rank>(all.at(k)));
}

class Portions : public ::testing::Test {
 protected:
  Index below(Index limit) { return static_cast<Index>(random_() % limit); }

  // Calls `test()` for each seed.
  void repeat(int seeds, const std::function<void()>& test) {
    const char* first = std::getenv("FIRST_SEED");
    for (int seed = first != nullptr ? std::stoi(first) : 0; seeds-- > 0 && !HasFailure(); ++seed) {
      SCOPED_TRACE(seed);
      random_.seed(seed);
      test();
    }
  }
  // Alone, in a step, or in a deferred one.
  void run(const std::function<void()>& loop) {
    const Index way = below(3);
    way == 0 ? loop() : void(step(way == 1 ? StepOptions{} : deferred, loop));
  }

  template <int Rank>
  Point<Rank> draw_extents() {
    constexpr std::array kMost{3000, 120, 30, 12};
    Point<Rank> extents;
    for (Index& extent : extents) extent = 1 + below(kMost[Rank - 1]);
    return extents;
  }

  template <class T, int Rank>
  Mirrored<T, Rank> make(const std::string& name, const Point<Rank>& extents, const auto& value) {
    Point<Rank> block{};
    for (int a = 0; a < Rank; ++a) block[a] = 1 + extents[a] / (1 + below(Rank == 1 ? 40 : 5));
    const Index way = below(6);
    const Domain<Rank> domain(extents);
    Mirrored<T, Rank> made{
        fresh<T>(name, way == 0   ? domain
                       : way == 1 ? domain.distributed(Distribution::cyclic)
                       : way == 2 ? domain.distributed(Distribution::block_cyclic, block)
                                  : domain.distributed(Distribution::block, block)),
        std::vector<T>(domain.size())};
    std::ranges::generate(made.values, [&] { return static_cast<T>(value()); });
    made.array.put(made.values);
    return made;
  }
  template <class T, int Rank>
  Mirrored<T, Rank> make(const std::string& name, const Point<Rank>& extents) {
    return make<T, Rank>(name, extents, [&] { return below(20'000) - 10'000; });
  }

  template <int Rank>
  void check_lines();
  template <int Rank>
  void check_tiles();
  template <int Rank>
  void check_scans(const Point<Rank>& extents, int along);
  template <int Rank>
  void check_selection(const Point<Rank>& extents);
  template <class T>
  void check_sort(Index size, const std::function<T()>& key);

  std::mt19937_64 random_;
};

// Every value that is written depends on all that were given. It leaves some of `fresh` alone.
std::uint64_t stir(std::uint64_t hash, std::span<const float> given, std::span<Index> changed,
                   std::span<short> fresh) {
  for (const float value : given) hash = mix(hash, static_cast<Index>(value));
  for (Index& value : changed) value = static_cast<Index>(hash = mix(hash, value));
  for (short& value : fresh)
    if ((hash = mix(hash, value)) % 4 != 0) value = static_cast<short>(hash);
  return hash;
}

template <class T, int Rank>
std::vector<T> part_of(Mirrored<T, Rank>& all, const Box<Rank>& box) {
  std::vector<T> values;
  each_index(box, [&](const auto& index) { values.push_back(all[index]); });
  return values;
}

template <class T, int Rank>
void set_part(Mirrored<T, Rank>& all, const Box<Rank>& box, const std::vector<T>& values) {
  auto next = values.begin();
  each_index(box, [&](const auto& index) { all[index] = *next++; });
}

// The arrays of a drawn loop. Beside its own portions, an iteration reads one element of the second
// array, assigns one of the third, and counts itself.
template <int Rank>
struct Three {
  struct Handles {
    Array<Index, Rank> changed;
    Array<short, Rank> fresh;
    Array<Index, 1> counts;

    template <class T>
    static Point<Rank> somewhere(const Array<T, Rank>& array, std::uint64_t hash) {
      const Lattice all{.count = array.domain().erased().extents};
      return detail::narrow<Rank>(all.at(static_cast<Index>(hash % all.size())));
    }
    void run(std::uint64_t hash, std::span<const float> a, std::span<Index> b,
             std::span<short> c) const {
      if (reinterpret_cast<std::uintptr_t>(c.data()) % 64 != 0) throw std::logic_error("alignment");
      hash = stir(mix(hash, changed[somewhere(changed, hash)]), a, b, c);
      if (hash % 8 == 0) fresh[somewhere(fresh, hash >> 8)] = 7;
      ++counts(hash % 4);
    }
  };

  Handles handles() const { return {changed.array, fresh.array, counts.array}; }

  // `box_in(extents)` gives the iteration's box of an array.
  void model(std::uint64_t hash, const auto& box_in) {
    const auto box = [&](const auto& of) { return box_in(of.array.domain().extents()); };
    std::vector<Index> b = part_of(before, box(changed));
    std::vector<short> c(part_of(fresh, box(fresh)).size());
    hash = mix(hash, before[Handles::somewhere(changed.array, hash)]);
    hash = stir(hash, part_of(given, box(given)), b, c);
    if (hash % 8 == 0) fresh[Handles::somewhere(fresh.array, hash >> 8)] = 7;
    ++counts.values[hash % 4];
    set_part(changed, box(changed), b);
    set_part(fresh, box(fresh), c);
  }

  void check() const {
    EXPECT_TRUE(given.is_right());
    EXPECT_TRUE(changed.is_right());
    EXPECT_TRUE(fresh.is_right());
    EXPECT_TRUE(counts.is_right());
  }

  Mirrored<float, Rank> given;
  Mirrored<Index, Rank> changed;
  Mirrored<short, Rank> fresh;
  Mirrored<Index, 1> counts;
  Mirrored<Index, Rank> before = changed;
};

// Takes the indices of a line, its spans and an argument.
template <int Rank>
struct LineBody {
  void operator()(const auto&... all) const {
    const auto given = std::tie(all...);
    std::uint64_t hash = std::get<Rank + 2>(given).at(0);
    [&]<std::size_t... kAxes>(std::index_sequence<kAxes...>) {
      ((hash = mix(hash, std::get<kAxes>(given))), ...);
    }
    (std::make_index_sequence<Rank - 1>{});
    handles.run(hash, std::get<Rank - 1>(given), std::get<Rank>(given), std::get<Rank + 1>(given));
  }

  typename Three<Rank>::Handles handles;
};

template <int Rank>
void Portions::check_lines() {
  const auto along = static_cast<int>(below(Rank));
  Point<Rank> extents = draw_extents<Rank>();
  const auto longer = [&] {
    extents[along] = 1 + below(70);
    return extents;
  };
  Three<Rank> arrays{make<float, Rank>("a", longer()), make<Index, Rank>("b", longer()),
                     make<short, Rank>("c", longer()), make<Index, 1>("counts", {4})};
  const std::vector<std::uint64_t> salt{random_()};
  run([&] {
    for_lines(axis(along), in(arrays.given.array), inout(arrays.changed.array),
              out(arrays.fresh.array), LineBody<Rank>{arrays.handles()}, salt);
  });
  extents[along] = 1;
  each_index(Box<Rank>{{}, extents}, [&](const Point<Rank>& first) {
    std::uint64_t hash = salt[0];
    for (int a = 0; a < Rank; ++a) hash = a == along ? hash : mix(hash, first[a]);
    arrays.model(hash, [&](Point<Rank> sides) {
      for (int a = 0; a < Rank; ++a) sides[a] = a == along ? sides[a] : 1;
      return Box<Rank>{first, sides};
    });
  });
  arrays.check();
}

TEST_F(Portions, LinesMeanWhatAForallWould) {
  repeat(8, [&] { with_rank(1 + below(4), [&](auto rank) { check_lines<rank>(); }); });
}

template <int Rank>
void Portions::check_tiles() {
  const Point<Rank> extents = draw_extents<Rank>();
  Mirrored<float, Rank> given = make<float, Rank>("a", extents);
  Point<Rank> others = extents;
  Point<Rank> counts;
  Index sides[Rank];
  for (int a = 0; a < Rank; ++a) {
    const Index block = given.array.domain().erased().block[kMaxRank - Rank + a];
    sides[a] = std::array{kWhole, block, block, 1 + below(extents[a] + 2)}[below(4)];
    counts[a] = 1 + (extents[a] - 1) / sides[a];
    if (sides[a] == kWhole) others[a] += below(3);
  }
  Three<Rank> arrays{given, make<Index, Rank>("b", extents), make<short, Rank>("c", others),
                     make<Index, 1>("counts", {4})};
  const auto hash_of = [](const Point<Rank>& first) {
    return std::accumulate(first.begin(), first.end(), std::uint64_t{1}, mix);
  };
  run([&] {
    for_tiles(tiles(sides), in(given.array), inout(arrays.changed.array), out(arrays.fresh.array),
              [=, handles = arrays.handles()](Tile<const float, Rank> a, Tile<Index, Rank> b,
                                              Tile<short, Rank> c) {
                handles.run(hash_of(a.box().first), a, b, c);
              });
  });
  each_index(Box<Rank>{{}, counts}, [&](Point<Rank> first) {
    for (int a = 0; a < Rank; ++a) first[a] *= sides[a];
    arrays.model(hash_of(first), [&](Point<Rank> rest) {
      for (int a = 0; a < Rank; ++a) rest[a] = std::min(sides[a], rest[a] - first[a]);
      return Box<Rank>{first, rest};
    });
  });
  arrays.check();
}

TEST_F(Portions, TilesMeanWhatAForallWould) {
  repeat(8, [&] { with_rank(1 + below(4), [&](auto rank) { check_tiles<rank>(); }); });
}

TEST_F(Portions, ATileIsIndexedFromItsCorner) {
  const auto a = fresh<Index>("a", Domain{5, 7});
  for_tiles(tiles({2, 3}), out(a), [](Tile<Index, 2> tile) {
    for (Index y = 0; y < tile.extent(0); ++y)
      for (Index x = 0; x < tile.extent(1); ++x)
        tile(y, x) = (tile.first(0) + y) * 7 + tile.first(1) + x;
  });
  std::vector<Index> expected(35);
  std::iota(expected.begin(), expected.end(), 0);
  EXPECT_EQ(a.get(), expected);
}

TEST_F(Portions, AForallTakesABox) {
  repeat(8, [&] {
    const Point<3> extents = draw_extents<3>();
    Mirrored<Index, 3> a = make<Index, 3>("a", extents);
    Mirrored<Index, 1> last = make<Index, 1>("b", {1});
    Box<3> box;
    const bool is_tiny = below(2) == 0;
    for (int k = 0; k < 3; ++k) {
      box.extents[k] = is_tiny ? 1 + below(std::min<Index>(extents[k], 3)) : below(extents[k] + 1);
      box.first[k] = below(extents[k] - box.extents[k] + 1);
    }
    const auto body = [a = a.array, last = last.array](Index i, Index j, Index k, Index more) {
      last(0) = a(i, j, k) = a(i, 0, k) + i * j + k + more;
    };
    run([&] { forall(box, body, Index{5}); });
    Mirrored<Index, 3> before = a;
    each_index(box, [&](const Point<3>& at) {
      last.values[0] = a[at] = before[{at[0], 0, at[2]}] + at[0] * at[1] + at[2] + 5;
    });
    EXPECT_TRUE(a.is_right());
    EXPECT_TRUE(last.is_right());
  });
  const auto a = fresh<Index>("a", Domain{100, 100});
  const auto fail_in = [=](const Box<2>& box) {
    return error_from([&] { forall(box, [=](Index y, Index x) { a(y, x + 1) = 1; }); });
  };
  EXPECT_THAT(fail_in({{7, 20}, {80, 80}}), HasSubstr("at index (7, 99)"));
  EXPECT_THAT(fail_in({{7, 98}, {2, 2}}), HasSubstr("at index (7, 99)"));
  EXPECT_THAT(fail_in({{-3, 0}, {80, 80}}), HasSubstr("at index (-3, 0)"));
  EXPECT_THAT(fail_in({{0, 0}, {-1, 2}}), HasSubstr("negative extent"));
  EXPECT_THAT(a.get(), Each(0));
}

// A drawn iteration of a plain forall: it goes along lines in either direction, and gets and puts
// boxes, of two arrays. What it does next depends on what it has read.
void wander(std::uint64_t hash, const Point<3>& extents, auto& memory) {
  const auto pick = [&](Index limit) { return static_cast<Index>((hash = mix(hash, 1)) % limit); };
  Point<3> at{pick(extents[0]), pick(extents[1]), pick(extents[2])};
  for (Index strokes = 1 + pick(pick(4) == 0 ? 30 : 4); strokes > 0; --strokes) {
    const Index which = pick(3) / 2, way = pick(12), along = pick(3), step = pick(2) * 2 - 1;
    at[along] = pick(extents[along]);
    if (way >= 9) {
      Box<3> box{at, {}};
      for (int a = 0; a < 3; ++a) box.extents[a] = pick(std::min<Index>(extents[a] - at[a], 5) + 1);
      std::vector<Index> values(box.extents[0] * box.extents[1] * box.extents[2]);
      if (way < 11) memory.get(which, box, values);
      for (Index& value : values) value = static_cast<Index>(hash = mix(hash, value));
      if (way > 9) memory.put(which, box, values);
      continue;
    }
    for (Point<3> index = at; index[along] >= 0 && index[along] < extents[along];
         index[along] += step) {
      if (way < 3) hash = mix(hash, memory.read(which, index, way == 0 && index == at));
      if (way > 1) memory.assign(which, index, static_cast<Index>(hash = mix(hash, 2)));
      if (way == 3) memory.assign(1 - which, index, static_cast<Index>(hash));
      if (way == 4 && pick(16) == 0) memory.add(pick(2), at, 5);
    }
  }
}

struct InCluster {
  Index read(Index which, const Point<3>& at, bool by_call) const {
    const Array<Index, 3> array = arrays[which];
    return by_call ? on(array[at], [=] { return +array[at]; }) : +array[at];
  }
  void assign(Index which, const Point<3>& at, Index value) const { arrays[which][at] = value; }
  void add(Index which, const Point<3>& at, Index term) const { arrays[which][at] += term; }
  void get(Index which, const Box<3>& box, std::span<Index> into) const {
    arrays[which].get(box, into);
  }
  void put(Index which, const Box<3>& box, std::span<const Index> from) const {
    arrays[which].put(box, from);
  }

  std::array<Array<Index, 3>, 2> arrays;
};

struct InModel {
  struct Change {
    std::optional<Index> assigned;
    std::uint64_t added = 0;
  };
  using Changes = std::map<std::pair<Index, Point<3>>, Change>;

  Index read(Index which, const Point<3>& at, bool /*by_call*/ = false) {
    const Change& change = own[{which, at}];
    return static_cast<Index>(change.assigned.value_or(arrays[which][at]) + change.added);
  }
  void assign(Index which, const Point<3>& at, Index value) { own[{which, at}] = {value}; }
  void add(Index which, const Point<3>& at, Index term) { own[{which, at}].added += term; }
  void get(Index which, const Box<3>& box, std::span<Index> into) {
    each_index(box, [&](const auto& at) {
      into[0] = read(which, at);
      into = into.subspan(1);
    });
  }
  void put(Index which, const Box<3>& box, std::span<const Index> from) {
    each_index(box, [&](const auto& at) {
      assign(which, at, from[0]);
      from = from.subspan(1);
    });
  }
  void end_iteration() {
    for (const auto& [element, change] : std::exchange(own, {})) {
      if (change.assigned) all[element].assigned = change.assigned;
      all[element].added += change.added;
    }
  }
  void end_loop() {
    own = all;
    for (const auto& [element, change] : all)
      arrays[element.first][element.second] = read(element.first, element.second);
  }

  std::array<Mirrored<Index, 3>, 2> arrays;
  Changes own{}, all{};
};

TEST_F(Portions, AnIterationSeesItsOwnLinesAndBoxes) {
  repeat(8, [&] {
    const Point<3> extents = draw_extents<3>();
    InModel model{{make<Index, 3>("a", extents), make<Index, 3>("b", extents)}};
    const InCluster cluster{{model.arrays[0].array, model.arrays[1].array}};
    const Index count = 1 + below(below(2) == 0 ? 20 : 600);
    const std::uint64_t salt = random_();
    run([&] { forall(spread(count), [=](Index k) { wander(mix(salt, k), extents, cluster); }); });
    for (Index k = 0; k < count; ++k) {
      wander(mix(salt, k), extents, model);
      model.end_iteration();
    }
    model.end_loop();
    EXPECT_TRUE(model.arrays[0].is_right());
    EXPECT_TRUE(model.arrays[1].is_right());
  });
}

template <int Rank>
void Portions::check_scans(const Point<Rank>& extents, int along) {
  const auto third = [&] { return static_cast<double>(below(1000)) / 3; };
  Mirrored<float, Rank> terms = make<float, Rank>("a", extents, third);
  Mirrored<double, Rank> totals = make<double, Rank>("b", extents);
  const auto decay = [](float total, float term) { return 0.999F * total - term; };
  run([&] {
    scan(axis(along), terms.array, totals.array);
    scan(axis(along), terms.array, terms.array, decay);
  });
  each_index(Box<Rank>{{}, extents}, [&](const Point<Rank>& index) {
    totals[index] = terms[index];
    Point<Rank> before = index;
    if (before[along]-- == 0) return;
    totals[index] += totals[before];
    terms[index] = decay(terms[before], terms[index]);
  });
  EXPECT_TRUE(totals.is_right());
  EXPECT_TRUE(terms.is_right());
}

TEST_F(Portions, ScansHaveTheBitsOfAPlainLoop) {
  repeat(4, [&] { check_scans<3>(draw_extents<3>(), static_cast<int>(below(3))); });
  repeat(1, [&] {
    check_scans<1>({2 * detail::kScanStretch}, 0);
    check_scans<3>({1, detail::kScanStretch + 1 + below(3), 2}, 1);
  });
}

template <int Rank>
void Portions::check_selection(const Point<Rank>& extents) {
  const Mirrored<short, Rank> from = make<short, Rank>("a", extents);
  const Index size = std::ssize(from.values);
  Mirrored<short, 1> kept = make<short, 1>("b", {size});
  Mirrored<Index, 1> positions = make<Index, 1>("c", {size + 3});
  const auto test = [least = below(22'000) - 11'000](short value) { return value > least; };
  Index count = 0;
  for (Index k = 0; k < size; ++k) {
    if (!test(from.values[k])) continue;
    kept.values[count] = from.values[k];
    positions.values[count++] = k;
  }
  run([&] {
    EXPECT_EQ(select(from.array, kept.array, test), count);
    EXPECT_EQ(select_positions(from.array, positions.array, test), count);
  });
  EXPECT_TRUE(kept.is_right());
  EXPECT_TRUE(positions.is_right());
}

TEST_F(Portions, SelectionsAreInRowMajorOrder) {
  repeat(2, [&] { check_selection<3>(draw_extents<3>()); });
  repeat(1, [&] {
    check_selection<1>({70'000 + below(1000)});
    check_selection<3>({2, 300 + below(100), 450});
  });
}

template <class T>
void Portions::check_sort(Index size, const std::function<T()>& key) {
  Mirrored<T, 1> keys = make<T, 1>("a", {size}, key);
  Index next = 0;
  Mirrored<int, 1> order = make<int, 1>("b", {size}, [&] { return next++; });
  run([&] { tarn::sort(keys.array, order.array); });
  const std::vector<T> before = keys.values;
  std::ranges::stable_sort(order.values, [&](int a, int b) {
    return before[a] < before[b] || (!std::isnan(before[a]) && std::isnan(before[b]));
  });
  std::ranges::transform(order.values, keys.values.begin(), [&](int k) { return before[k]; });
  EXPECT_TRUE(keys.is_right());
  EXPECT_TRUE(order.is_right());
}

TEST_F(Portions, SortsAreStable) {
  constexpr std::array kSpecial{0.0F, -0.0F, NAN, -NAN, INFINITY, -INFINITY, 0x1p-149F};
  repeat(1, [&] {
    check_sort<float>(40'000 + below(40'000), [&] {
      return below(4) == 0 ? kSpecial[below(kSpecial.size())]
                           : std::ldexp(static_cast<float>(below(99) - 49), below(200) - 100);
    });
    check_sort<double>(1 + below(3), [&] { return static_cast<double>(below(9)) - 4; });
    check_sort<Index>(100'000, [&] { return static_cast<Index>(random_()) >> below(64); });
    check_sort<std::uint8_t>(70'000, [&] { return below(100) == 0 ? 255 : 3; });
  });
}

// With 16 MiB of memory, the loop first copies them into other blocks.
TEST_F(Portions, SeriesMayCrossManyBlocks) {
  const Domain all{300, 60, 80};
  const auto daily = fresh<float>("a", all.growing());
  const auto totals = fresh<double>("b", Domain{60, 80});
  forall(all, [=](Index t, Index y, Index x) { daily(t, y, x) = static_cast<float>(t + y * x); });
  for_lines(axis(0), inout(daily), [=](Index y, Index x, std::span<float> series) {
    totals(y, x) = std::accumulate(series.begin(), series.end(), 0.0);
    std::ranges::reverse(series);
  });
  EXPECT_EQ(reduce(all, sum,
                   [=](Index t, Index y, Index x) {
                     return daily(t, y, x) != static_cast<float>(299 - t + y * x) ||
                                    totals(y, x) != static_cast<double>(299 * 150 + 300 * y * x)
                                ? 1
                                : 0;
                   }),
            0);
}

// With 16 MiB, the values are first copied into other blocks.
TEST_F(Portions, AReductionMayCrossManyBlocks) {
  const auto daily = fresh<float>("a", Domain{200, 60, 80}.growing());
  const auto result = fresh<double>("b", Domain{60, 80});
  const auto seen = fresh<Index>("c", Domain{1});
  forall(daily.domain(),
         [=](Index t, Index y, Index x) { daily(t, y, x) = static_cast<float>(t + y * x); });
  const auto expect_above = [&](double more) {
    std::vector<double> expected;
    each_index(Box<2>{{}, {60, 80}},
               [&](Point<2> at) { expected.push_back(more + static_cast<double>(at[0] * at[1])); });
    EXPECT_EQ(result.get(), expected);
  };
  const auto along_days = [&](const auto& reducer, Index odd_day) {
    reduce(daily.domain(), along(result, 0), reducer, [=](Index t, Index y, Index x) -> double {
      if (t == odd_day && y == 7 && x == 9 && t > 100) throw std::runtime_error("too warm");
      if (t == odd_day && y == 7 && x == 9) ++seen(0);
      return daily(t, y, x);
    });
  };
  along_days(mean, -1);
  expect_above(99.5);
  step(deferred, [&] {
    forall(daily.domain(), [=](Index t, Index y, Index x) { ++daily(t, y, x); });
    along_days([](double /*earlier*/, double later) { return later; }, -1);
  });
  expect_above(200);
  EXPECT_THAT(error_from([&] { along_days(mean, 150); }),
              AllOf(HasSubstr("(150, 7, 9)"), HasSubstr("too warm")));
  expect_above(200);
  along_days(mean, 50);
  expect_above(100.5);
  EXPECT_EQ(+seen(0), 1);
}

TEST_F(Portions, LimitsMergeInLoopsAndActAtOnceOutside) {
  const auto a = fresh<float>("a", Domain{4});
  const auto b = fresh<std::int8_t>("b", Domain{2});
  forall(spread(20'000), [=](Index k) {
    a(0).raise_to(static_cast<float>(k * 7 % 1000));
    a(1).lower_to(-0.0F);
    a(2).lower_to(k == 12'345 ? NAN : -1);
    ++a(3);
    a(3).lower_to(500);
    b(0).lower_to(static_cast<std::int8_t>(k));
    b(1).raise_to(static_cast<std::int8_t>(k));
  });
  EXPECT_THAT(a.get(), ElementsAre(999, 0, ::testing::IsNan(), 500));
  EXPECT_TRUE(std::signbit(+a(1)));
  EXPECT_THAT(b.get(), ElementsAre(-128, 127));
  a(0).lower_to(1000);
  a(1).raise_to(3);
  step([&] {
    a(2).raise_to(5);
    a(3).lower_to(7);
    ++a(3);
  });
  EXPECT_THAT(a.get(), ElementsAre(999, 3, ::testing::IsNan(), 8));
  EXPECT_THAT(error_from([&] { a(4).lower_to(1); }), HasSubstr("out of bounds"));
}

// Nothing has told the loop of these, so with 16 MiB it reads them in strips.
TEST_F(Portions, ABodyMayGetSeriesThatCrossManyBlocks) {
  const auto daily =
      fresh<Index>("a", Domain{200, 64, 128}.distributed(Distribution::block, {4, 64, 128}));
  forall(daily.domain(), [=](Index t, Index y, Index x) { daily(t, y, x) = t * (y * 128 + x); });
  EXPECT_EQ(reduce(Domain{3, 70}, sum,
                   [=](Index y, Index x) {
                     const std::vector<Index> series = daily.get({{1, 30 + y, x}, {198, 1, 1}});
                     const Index total = std::accumulate(series.begin(), series.end(), Index{0});
                     return total != 99 * 199 * ((30 + y) * 128 + x) ? 1 : 0;
                   }),
            0);
}

TEST_F(Portions, EmptyArraysNeedNoWork) {
  const auto none = fresh<Index>("a", Domain{0});
  const auto flat = fresh<Index>("b", Domain{0, 3});
  const auto seen = fresh<Index>("c", Domain{3});
  tarn::sort(none);
  scan(axis(0), flat, flat);
  scan(axis(1), flat, flat);
  EXPECT_EQ(select(flat, none, [](Index) { return true; }), 0);
  for_lines(axis(0), inout(flat),
            [=](Index x, std::span<Index> line) { seen(x) = 1 + std::ssize(line); });
  EXPECT_THAT(seen.get(), Each(1));
}

TEST_F(Portions, AFailureNamesTheFirstLineAndWritesNothing) {
  const auto a = fresh<Index>("a", Domain{6, 50, 40}.distributed(Distribution::block, {2, 8, 8}));
  EXPECT_THAT(error_from([&] {
                for_lines(axis(0), out(a), [](Index y, Index x, std::span<Index> column) {
                  column[0] = 1;
                  if (y * x >= 600) throw std::runtime_error("too warm");
                });
              }),
              AllOf(HasSubstr("for_lines at"), HasSubstr("(16, 38)"), HasSubstr("too warm")));
  EXPECT_THAT(a.get(), Each(0));
}

TEST_F(Portions, MisuseIsExplained) {
  const auto a = fresh<Index>("a", Domain{6, 50});
  const auto b = fresh<Index>("b", Domain{6, 51});
  const auto few = fresh<Index>("c", Domain{299});
  const auto more = fresh<Index>("counts", Domain{300});
  const auto vast = fresh<Index>("vast", Domain{2, Index{1} << 28});
  const auto two = [](Index, std::span<const Index>, std::span<Index>) {};
  const auto expect = [](const char* words, const std::function<void()>& call) {
    EXPECT_THAT(error_from(call), HasSubstr(words));
  };
  expect("there is no axis 2", [&] { for_lines(axis(2), in(a), out(a), two); });
  expect(R"("b" has the extents (6, 51))", [&] { for_lines(axis(0), in(a), out(b), two); });
  expect("given twice", [&] { for_lines(axis(0), inout(a), out(a), two); });
  expect("smaller tiles", [&] { for_lines(axis(1), in(vast), out(vast), two); });
  expect("never opened", [&] { for_lines(axis(0), in(a), out(Array<Index, 2>()), two); });
  expect("at least 1", [&] { for_tiles(tiles({0, 1}), out(a), [](Tile<Index, 2>) {}); });
  expect("must be equal", [&] { scan(axis(1), a, b); });
  expect("must be equal", [&] { tarn::sort(few, more); });
  expect("has room for 299", [&] { select_positions(a, few, [](Index) { return true; }); });
  EXPECT_THAT(few.get(), Each(0));
  const auto in_body = [=](Index way) {
    for_lines(axis(0), in(few), [=](std::span<const Index>) {
      std::array<Index, 2> values{};
      if (way == 0) a.get({{5, 49}, {1, 2}});
      if (way == 1) a.put({{0, 0}, {1, 3}}, values);
      if (way == 2) vast.get();
      if (way == 3) tarn::sort(few);
    });
  };
  expect("out of bounds", [&] { in_body(0); });
  expect("2 values for a box of 3", [&] { in_body(1); });
  expect("at most 1 GiB", [&] { in_body(2); });
  expect("sort can't be used inside a body", [&] { in_body(3); });
}

TEST_F(Portions, ATemporaryWorksAsAnArrayDoes) {
  const auto kept = fresh<Index>("a", spread(500));
  const std::size_t listed = list().size();
  for (const StepOptions& options : {StepOptions{}, StepOptions(deferred), exclusive(kept)}) {
    step(options, [&] {
      const auto plane = temporary<Index>(Domain{3, 500});
      EXPECT_EQ(+plane(2, 499), 0);
      forall(plane.domain(), [=](Index y, Index x) { plane(y, x) += y * x; });
      plane(0, 7) = 1000;
      const auto sums = temporary<Index>(kept.domain());  // The loop above is repeated for it.
      reduce(plane.domain(), along(sums, 0), sum, [=](Index y, Index x) { return plane(y, x); });
      EXPECT_THAT(sums.get({{6}, {2}}), ElementsAre(18, 1021));
      tarn::sort(sums);
      forall(kept.domain(), [=](Index x) { kept(x) += sums(x); });
      EXPECT_EQ(list().size(), listed);
    });
  }
  EXPECT_THAT(kept.get({{6}, {2}}), ElementsAre(3 * 18, 3 * 24));
}

TEST_F(Portions, ATemporaryEndsWithItsStep) {
  EXPECT_THAT(error_from([] { temporary<float>(Domain{3}); }), HasSubstr("only in a step"));
  const auto kept = fresh<Index>("a", spread(64));
  Array<Index, 1> work;
  const auto use = [&] {
    forall(kept.domain(), [kept, work = work](Index k) { kept(k) += work(k); });
  };
  const auto begin = [&] {
    work = temporary<Index>(kept.domain());
    forall(kept.domain(), [work = work](Index k) { work(k) = 1; });
    use();
  };
  const auto expect_ended = [&] {
    const auto ended = HasSubstr("temporary of another step");
    EXPECT_THAT(error_from([&] { step_async(use).wait(); }), ended);
    EXPECT_THAT(error_from(use), ended);
    EXPECT_THAT(error_from([&] { work(0) = 1; }), ended);
    EXPECT_THAT(error_from([&] { work.get(); }), ended);
  };
  step([&] {
    begin();
    from_outside(expect_ended);
  });
  expect_ended();
  step_async(begin);
  expect_ended();
  step_async([&] { kept(0) += 0; });
  EXPECT_THAT(error_from([&] { step_async([&] { begin(), throw Error("enough"); }); }),
              HasSubstr("enough"));
  expect_ended();
  EXPECT_THAT(kept.get(), Each(2));
}

}  // namespace
}  // namespace tarn::scenario
