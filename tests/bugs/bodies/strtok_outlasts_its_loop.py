"""strtok's position, and the state of a multibyte conversion, pass between main and its loops as in a plain program."""

from _serial import holds

holds(
    r"""
#include <clocale>
#include <cwchar>
#include <stdexcept>
#include <thread>

char first[] = "1 2", second[] = "3 4 5 6 7 8", third[] = "8 9", fourth[] = "1 2 3";
std::string kept = "some words that are too many to lie in the string itself";

int next() { return *std::strtok(nullptr, " "); }

void test() {
  std::strtok(first, " ");
  tarn::forall(Domain(1), [](Index) { std::strtok(second, " "); });
  compare("main's next word", next(), '4');
  compare("a loop's next words", tarn::collect(Domain(2), [](Index) { return next(); }), [](Index k) { return int('5' + k); });
  fails("a loop", "no data", [] { tarn::forall(Domain(1), [](Index) { next(), throw std::runtime_error("no data"); }); });
  tarn::forall(Domain(1), [](Index) { static int loops; ++loops; });
  compare("the word after a failed loop and one with no words", next(), '8');

  std::strtok(kept.data(), " ");
  compare("a word in the heap", tarn::collect(Domain(1), [](Index) { return next(); })[0], 'w');
  compare("the one after it", next(), 't');

  tarn::forall(Domain(1), [](Index) { std::thread([] { std::strtok(third, " "); }).join(); });
  compare("the word after a thread's", next(), '9');

  tarn::forall(Domain(1), [](Index) {
    static const int kFirst = *std::strtok(std::strcpy(fourth, "4 5 6"), " ");
    static_cast<void>(kFirst);
  });
  compare("the word after an initialiser's", next(), '5');

  const auto words_of_its_own = [](Index k) {
    std::string text = "a b c d e f g h i j k l m n o p " + std::to_string(k);
    long count = 0;
    for (char* word = std::strtok(text.data(), " "); word != nullptr; word = std::strtok(nullptr, " ")) ++count;
    return count;
  };
  compare("words of its own", tarn::reduce(Domain(5000), tarn::sum, words_of_its_own), 17 * 5000);

  char local[] = "1 2 3";
  std::strtok(local, " ");
  compare("a word in main's stack", tarn::collect(Domain(1), [](Index) { return next(); })[0], '2');
  compare("main's word after it", next(), '3');

  if (std::setlocale(LC_CTYPE, "C.UTF-8") == nullptr) return;
  wchar_t euro = 0;
  std::mbrtowc(&euro, "\xe2", 1, nullptr);
  tarn::forall(Domain(1), [](Index) { std::mbrtowc(nullptr, "\x82", 1, nullptr); });
  std::mbrtowc(&euro, "\xac", 1, nullptr);
  compare("a character in three parts", euro, 0x20ac);
}
""",
    may_be_serial=True,
)
