"""Draws C++ loop bodies from seeds, and checks Tarn's results against a plain serial loop's."""
