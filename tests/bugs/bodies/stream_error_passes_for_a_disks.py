"""A stream's error that is no disk's, such as a byte that is no character, doesn't fail a body's loop."""

import rig

job = rig.program(
    r"""
#include <unistd.h>
#include <cstdio>
#include <cwchar>
#include <iostream>
#include <tarn/tarn.hpp>
int main(int, char** words) try {
  const char last = std::atoi(words[1]);
  std::cout << tarn::reduce(tarn::Domain(6), tarn::sum, [=](tarn::Index) {
    std::FILE* file = std::tmpfile();
    const char text[] = {'c', 'a', 'f', last};
    const bool is_written = pwrite(fileno(file), text, sizeof text, 0) == sizeof text;
    int count = 0;
    while (std::fgetwc(file) != WEOF) ++count;
    std::strtod("1e999", nullptr);  // Which changes errno.
    std::fseek(file, 0, SEEK_SET);
    std::FILE* only_written = fdopen(dup(fileno(file)), "w");
    std::fclose(file);
    const bool is_denied = last == 'e' || std::fgetc(only_written) == EOF;
    std::fclose(only_written);
    return is_written && is_denied && count >= 3 ? 1 : 0;
  });
} catch (const std::exception& error) { std::cout << error.what(); }
"""
)
cluster = rig.Cluster(3)
if cluster.run(job, ord("e")).stdout != "6":
    rig.undecided("it is wrong with plain text")
said = cluster.run(job, 0xE9).stdout
rig.verdict(said == "6", said)
