"""A body's own exception is reported as such, though a stream in memory has left ENOSPC in errno."""

import rig

job = rig.program(
    r"""
#include <cstdio>
#include <iostream>
#include <tarn/tarn.hpp>
int main() try {
  tarn::reduce(tarn::Domain(6), tarn::sum, [](tarn::Index k) {
    char text[4];
    std::FILE* file = fmemopen(text, sizeof text, "w");
    std::setbuf(file, nullptr);
    std::fputs("too long", file);
    const bool is_full = std::fputs("x", file) < 0;
    std::fclose(file);
    if (is_full) throw std::runtime_error("mine");
    return k;
  });
} catch (const std::exception& error) { std::cout << error.what(); }
"""
)
said = rig.Cluster(3).run(job).stdout
rig.verdict("the body threw: mine" in said, said)
