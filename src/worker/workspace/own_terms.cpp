#include "worker/workspace/own_terms.hpp"

#include <cfenv>
#include <cmath>

#include "tarn/detail/one_nan.hpp"

namespace tarn::workspace {
namespace {

using detail::Mark;

void move_own_term(const OpenArray& array, const DenseWrites& terms, std::uint32_t offset,
                   TermList& list) {
  if (offset >= kLowering || !terms.is_marked(offset)) return;
  terms.marks()[offset] = Mark::kUnwritten;
  const std::byte* term = terms.values() + offset * sizeof(Bits);
  list.offsets.push_back(offset);
  list.terms.push_back(term_of(type_of_terms(array.spec.type), detail::unpack<Bits>(term)));
}

// Rounding this to a float gives what rounding the exact sum would: of the two doubles beside an
// inexact sum, it is the odd one.
[[gnu::always_inline]] inline double sum_rounded_to_odd(double value, double term) {
  const double dropped = add_with_rest(value, term);
  const auto bits = std::bit_cast<Bits>(value);
  const Bits is_inexact = std::abs(dropped) > 0 ? 1 : 0;
  const Bits is_too_large = (bits ^ std::bit_cast<Bits>(dropped)) >> 63;
  return std::bit_cast<double>((bits - (is_too_large & is_inexact)) | is_inexact);
}

template <class T>
[[gnu::always_inline]] inline T with_own_term(T value, Bits term) {
  if constexpr (std::is_same_v<T, double>) {
    return detail::one_nan(value + std::bit_cast<double>(term));
  } else if constexpr (std::is_same_v<T, float>) {
    return detail::one_nan(static_cast<T>(sum_rounded_to_odd(value, std::bit_cast<double>(term))));
  } else {
    return static_cast<T>(static_cast<Bits>(value) + term);
  }
}

// The compiler may move arithmetic past a change of modes, but not such a call.
template <class T>
[[gnu::noipa]] void add_run_of_terms(const Bits* terms, const T* old, T* block, std::size_t count) {
  for (std::size_t k = 0; k < count; ++k) block[k] = with_own_term(old[k], terms[k]);
}

}  // namespace

void list_own_terms(const OpenArray& array, const DenseWrites& terms, TermList& list) {
  if (list.is_uniform()) list.terms.resize(list.offsets.size(), Bits{list.terms.front()});
  const std::size_t count = array.shape.elements();
  for (std::size_t at = 0; (at = terms.find(at, Mark::kWritten)) < count; ++at)
    move_own_term(array, terms, static_cast<std::uint32_t>(at), list);
}

void list_own_terms_beside(const OpenArray& array, const DenseWrites& terms, TermList& list) {
  if (list.is_uniform()) list.terms.resize(list.offsets.size(), Bits{list.terms.front()});
  for (std::size_t k = 0, count = list.offsets.size(); k < count; ++k)
    move_own_term(array, terms, list.offsets[k], list);
}

// It may run on a body's thread, whose modes must not count, and whose flags must not change.
void add_own_terms(const OpenArray& array, const DenseWrites& terms, const std::byte* old,
                   std::byte* block) {
  std::fenv_t environment;
  std::fegetenv(&environment);
  std::fesetenv(FE_DFL_ENV);
  const std::size_t count = array.shape.elements(), size = array.element_size;
  with_element_type(array.spec.type, [&]<class T>(T /*unused*/) {
    for (std::size_t done = 0; done < count;) {
      const std::size_t first = terms.find(done, Mark::kWritten);
      if (old != block) std::memcpy(block + done * size, old + done * size, (first - done) * size);
      done = terms.find(first, Mark::kUnwritten);
      add_run_of_terms(reinterpret_cast<const Bits*>(terms.values()) + first,
                       reinterpret_cast<const T*>(old) + first, reinterpret_cast<T*>(block) + first,
                       done - first);
    }
  });
  std::fesetenv(&environment);
}

}  // namespace tarn::workspace
