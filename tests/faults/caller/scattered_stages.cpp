// The stages of a model whose iterations go all over it: lookups, increments and calls.
#include <stdexcept>

#include "faults/caller/model.hpp"

namespace tarn::faults {
namespace {

// Depends on a value that was read, and is near `from` or anywhere.
Place place_after(Shape shape, Value salt, const Place& from, double value) {
  const Place anywhere = place_of(shape, bits_of(value) | 1, from.x);
  if ((salt & 16) != 0) return anywhere;
  return {anywhere.level, (from.y + anywhere.y % 8) % shape.rows,
          (from.x + anywhere.x % 8) % Shape::kWidth};
}

double at(const auto& field, const Place& place) { return field(place.level, place.y, place.x); }

auto call_at(const Array<double, 3>& field, const Place& place, const auto& body) {
  return on(field(place.level, place.y, place.x), body);
}

// Like the nightly run's lookups.
void look_up_one(Shape shape, Value salt, auto& field, auto& found, auto& hits, Index k) {
  const Place place = place_of(shape, salt, k);
  const double first = at(field, place);
  found(k) = first - 0.5 * at(field, place_after(shape, salt, place, first));
  hits(place.y, place.x) += 1;
}

Value look_up(const Model& model, Value salt) {
  forall(model.found.domain(),
         [salt, shape = model.shape, field = model.field, found = model.found,
          hits = model.hits](Index k) { look_up_one(shape, salt, field, found, hits, k); });
  return 0;
}

Value expect_look_up(Mirror& mirror, Value salt) {
  for (Index k = 0; k < mirror.shape.lookups(); ++k) {
    look_up_one(mirror.shape, salt, mirror.field, mirror.found, mirror.hits, k);
  }
  return 0;
}

// Writes before and between its reads, so that it has something to undo if it has to wait.
Value chase_one(Shape shape, Value salt, auto& field, auto& marks, auto& hits, Index k) {
  Place place = place_of(shape, salt, k);
  Value digest = 0;
  for (Index hop = pick(hash(salt, -k), 6); hop >= 0; --hop) {
    if (k % 3 == 0) hits(place.y, place.x) += k;
    const double value = at(field, place);
    digest = scrambled(digest + bits_of(value));
    place = place_after(shape, salt, place, value);
  }
  marks(place.y, place.x) = static_cast<std::int32_t>(digest + k);
  return digest;
}

Value chase(const Model& model, Value salt) {
  return reduce(
      model.called.domain(), sum,
      [salt, shape = model.shape, field = model.field, marks = model.marks,
       hits = model.hits](Index k) { return chase_one(shape, salt, field, marks, hits, k); });
}

Value expect_chase(Mirror& mirror, Value salt) {
  Value digest = 0;
  for (Index k = 0; k < mirror.shape.calls(); ++k) {
    digest += chase_one(mirror.shape, salt, mirror.field, mirror.marks, mirror.hits, k);
  }
  return digest;
}

// An iteration may assign its own element, then another's, and then add to a third.
struct Scribble {
  std::int32_t value = 0;
  Place assigned;
  Place increased;

  Scribble(Shape shape, Value salt, const auto& field, Index k) {
    const Place place = place_of(shape, salt, k);
    const double read = at(field, place);
    value = static_cast<std::int32_t>(hash(bits_of(read), k) >> 44);
    assigned = place_after(shape, salt, place, read);
    increased = place_of(shape, salt + 1, k);
  }

  void assign(auto& marks, Index y, Index x) const {
    if (value % 4 != 0) marks(y, x) = value;
    if (value % 3 == 0) marks(assigned.y, assigned.x) = ~value;
  }
};

Value scribble(const Model& model, Value salt) {
  forall(model.marks.domain(),
         [salt, shape = model.shape, field = model.field, marks = model.marks](Index y, Index x) {
           const Scribble scribble(shape, salt, field, y * Shape::kWidth + x);
           scribble.assign(marks, y, x);
           marks(scribble.increased.y, scribble.increased.x) += scribble.value;
         });
  return 0;
}

Value expect_scribble(Mirror& mirror, Value salt) {
  for (Index k = 0; k < mirror.shape.points(); ++k) {
    Scribble(mirror.shape, salt, mirror.field, k)
        .assign(mirror.marks, k / Shape::kWidth, k % Shape::kWidth);
  }
  for (Index k = 0; k < mirror.shape.points(); ++k) {
    const Scribble scribble(mirror.shape, salt, mirror.field, k);
    std::int32_t& mark = mirror.marks(scribble.increased.y, scribble.increased.x);
    mark = static_cast<std::int32_t>(Index{mark} + scribble.value);
  }
  return 0;
}

// Composing such maps is associative, but not commutative.
struct Affine {
  Value times = 1;
  Value plus = 0;
};

constexpr auto kCompose = [](Affine first, Affine then) {
  return Affine{first.times * then.times, first.plus * then.times + then.plus};
};

Affine affine_at(const auto& field, Shape shape, Value salt, Index k) {
  const Value bits = hash(bits_of(at(field, place_of(shape, salt, k))), k);
  return {bits | 1, scrambled(bits)};
}

Value compose(const Model& model, Value salt) {
  return reduce(model.found.domain(), kCompose,
                [salt, shape = model.shape, field = model.field](Index k) {
                  return affine_at(field, shape, salt, k);
                })
      .plus;
}

Value expect_compose(Mirror& mirror, Value salt) {
  Affine all;
  for (Index k = 0; k < mirror.shape.lookups(); ++k) {
    all = kCompose(all, affine_at(mirror.field, mirror.shape, salt, k));
  }
  return all.plus;
}

Value deposit(const Model& model, Value salt) {
  forall(model.found.domain(), [salt, shape = model.shape, field = model.field, heat = model.heat,
                                rain = model.rain](Index k) {
    const Place place = place_of(shape, salt, k);
    const double term = ExactSum::term(at(field, place), hash(salt, -k));
    heat(place.y, place.x) += term;
    rain(shape.rows - 1 - place.y, place.x) -= static_cast<float>(term);
  });
  return 0;
}

template <class T>
void add_exactly(Plain<T, 2>& array, std::vector<ExactSum> increments) {
  for (std::size_t k = 0; k < increments.size(); ++k) {
    increments[k].add(array.values[k]);
    array.values[k] = increments[k].rounded<T>();
  }
}

Value expect_deposit(Mirror& mirror, Value salt) {
  const Shape shape = mirror.shape;
  std::vector<ExactSum> heat(shape.points());
  std::vector<ExactSum> rain(shape.points());
  for (Index k = 0; k < shape.lookups(); ++k) {
    const Place place = place_of(shape, salt, k);
    const double term = ExactSum::term(at(mirror.field, place), hash(salt, -k));
    heat[mirror.heat.place({place.y, place.x})].add(term);
    rain[mirror.rain.place({shape.rows - 1 - place.y, place.x})].add(-term);
  }
  add_exactly(mirror.heat, std::move(heat));
  add_exactly(mirror.rain, std::move(rain));
  return 0;
}

std::array<double, Shape::kLevels> column_at(const auto& field, const Place& place) {
  std::array<double, Shape::kLevels> column{};
  for (Index level = 0; level < Shape::kLevels; ++level) {
    column[level] = field(level, place.y, place.x);
  }
  return column;
}

constexpr auto kRelax = [](const auto& column, auto flux) {
  for (int round = 0; round < 8; ++round) {
    for (const auto& value : column) flux = where(flux > value, 0.5 * flux, flux + 0.75 * value);
  }
  return flux;
};

double first_flux(Index k) { return 0.001 * static_cast<double>(k % 1000); }

Value relax_columns(const Model& model, Value salt) {
  forall(model.called.domain(),
         [salt, shape = model.shape, field = model.field, called = model.called](Index k) {
           const Place place = place_of(shape, salt, k);
           called(k) = call_at(
               field, place, [=] { return lanes(kRelax, column_at(field, place), first_flux(k)); });
         });
  return 0;
}

Value expect_relax_columns(Mirror& mirror, Value salt) {
  for (Index k = 0; k < mirror.shape.calls(); ++k) {
    mirror.called(k) =
        kRelax(column_at(mirror.field, place_of(mirror.shape, salt, k)), first_flux(k));
  }
  return 0;
}

// Often strays into other blocks.
double patch_at(const auto& field, Shape shape, const Place& place) {
  double total = 0;
  for (Index k = 0; k < 25; ++k) {
    total +=
        at(field, {place.level, (place.y + k / 5) % shape.rows, (place.x + k % 5) % Shape::kWidth});
  }
  return total;
}

// The inner call writes, and reads what its iteration wrote before either call.
auto nested_calls(const Model& model, Value salt) {
  return [salt, shape = model.shape, field = model.field, hits = model.hits,
          called = model.called](Index k) {
    const Place place = place_of(shape, salt, k);
    called(k) = first_flux(k);
    called(k) = call_at(field, place, [=] {
      const double patch = patch_at(field, shape, place);
      const Place next = place_after(shape, salt, place, patch);
      return patch + call_at(field, next, [=] {
               hits(next.y, next.x) += k;
               return at(field, next) * double(called(k));
             });
    });
  };
}

void expect_nested_calls(Mirror& mirror, Value salt, Index k) {
  const Place place = place_of(mirror.shape, salt, k);
  const double patch = patch_at(mirror.field, mirror.shape, place);
  const Place next = place_after(mirror.shape, salt, place, patch);
  mirror.hits(next.y, next.x) += k;
  mirror.called(k) = patch + at(mirror.field, next) * first_flux(k);
}

Value nest(const Model& model, Value salt) {
  forall(model.called.domain(), nested_calls(model, salt));
  return 0;
}

Value expect_nest(Mirror& mirror, Value salt) {
  for (Index k = 0; k < mirror.shape.calls(); ++k) expect_nested_calls(mirror, salt, k);
  return 0;
}

// Like the nightly run's patches.
Value call_patches(const Model& model, Value salt) {
  forall(model.called.domain(),
         [salt, shape = model.shape, field = model.field, called = model.called](Index k) {
           const Place place = place_of(shape, salt, k);
           called(k) = call_at(field, place, [=] { return patch_at(field, shape, place); });
         });
  return 0;
}

Value expect_call_patches(Mirror& mirror, Value salt) {
  for (Index k = 0; k < mirror.shape.calls(); ++k) {
    mirror.called(k) = patch_at(mirror.field, mirror.shape, place_of(mirror.shape, salt, k));
  }
  return 0;
}

constexpr Index kSerialLookups = 100;

Value look_up_serially(const Model& model, Value salt) {
  step([&] {
    for (Index k = 0; k < kSerialLookups; ++k) {
      look_up_one(model.shape, salt, model.field, model.found, model.hits, k);
    }
  });
  return 0;
}

Value expect_look_up_serially(Mirror& mirror, Value salt) {
  for (Index k = 0; k < kSerialLookups; ++k) {
    look_up_one(mirror.shape, salt, mirror.field, mirror.found, mirror.hits, k);
  }
  return 0;
}

Index first_failure(Shape shape, Value salt) { return pick(salt, shape.lookups() / 2); }

// Many iterations throw, after remote reads. Gives the one that the error names.
Value fail_lookups(const Model& model, Value salt) {
  constexpr std::string_view kFailure = "a planned failure in iteration ";
  try {
    forall(model.found.domain(), [salt, shape = model.shape, field = model.field,
                                  found = model.found, hits = model.hits](Index k) {
      look_up_one(shape, salt, field, found, hits, k);
      const Index past = k - first_failure(shape, salt);
      if (past < 0 || past % 5000 != 0) return;
      throw std::runtime_error("a planned failure in iteration " + std::to_string(k));
    });
  } catch (const Error& error) {
    if (!says(error, kFailure)) throw;
    const std::string text = error.what();
    return std::stoull(text.substr(text.find(kFailure) + kFailure.size()));
  }
  return kTorn;
}

Value expect_fail_lookups(Mirror& mirror, Value salt) { return first_failure(mirror.shape, salt); }

constexpr std::array kScatteredStages{
    Stage{"lookups", look_up, expect_look_up},
    Stage{"lookups", look_up, expect_look_up},
    Stage{"chase", chase, expect_chase},
    Stage{"scribble", scribble, expect_scribble},
    Stage{"ordered reduce", compose, expect_compose},
    Stage{"float +=", deposit, expect_deposit},
    Stage{"lanes", relax_columns, expect_relax_columns},
    Stage{"patches", call_patches, expect_call_patches},
    Stage{"nested on", nest, expect_nest},
    Stage{"serial for", look_up_serially, expect_look_up_serially, false},
    Stage{"throws", fail_lookups, expect_fail_lookups, false, true}};

}  // namespace

// With one salt in four, most iterations crowd into a corner.
Place place_of(Shape shape, Value salt, Index k) {
  const Value bits = hash(salt, k);
  const bool crowded = salt % 4 == 0 && k % 8 != 0;
  return {pick(bits, Shape::kLevels), pick(bits >> 8, crowded ? 10 : shape.rows),
          pick(bits >> 40, crowded ? 10 : Shape::kWidth)};
}

std::span<const Stage> scattered_stages() { return kScatteredStages; }

}  // namespace tarn::faults
