"""Generic code sees a tarn::Element in `a(i)` and the number in `+a(i)`, in `main` and in every layout."""

from _everywhere import holds_everywhere

holds_everywhere(
    r"""
template <class T>
double described(T) { return sizeof(T) + 0.5 * std::is_same_v<T, float>; }

void test() {
  const auto a = fresh<float>("a", Domain(3000));
  everywhere("an element", 3000, [=](Index k) { return described(a(k)); }, [&](Index) { return sizeof(decltype(a(0))); });
  everywhere("its value", 3000, [=](Index k) { return described(+a(k)); }, [](Index) { return 4.5; });
}
"""
)
