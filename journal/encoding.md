# Encoding blocks

## The problem

The nightly run writes every encoded byte three times to one 2 GB/s disk, while 16 cores share the
encoding. A bit saved on each value is therefore worth about 3 ns of one core, for as long as cores
are idle. First differences along three axes leave 0.61 of the field. The aim was the best size at 2
to 4 ns a value, from a codec that knows nothing of this workload.

## Options

Bits a value for one 32 x 64 x 64 block of the field. These are NumPy models with bit-packing in
groups of 16 along rows, so they give sizes but no times.

| option | 20 sweeps | 40 | 60 | 80 | mean |
|---|---|---|---|---|---|
| first differences on three axes | 41.2 | 39.0 | 37.7 | 36.8 | 38.7 |
| fitted predictor on each axis, order 4 | 35.8 | 30.2 | 26.9 | 24.5 | 29.4 |
| order 6 | 33.9 | 26.5 | 21.9 | 19.2 | 25.4 |
| order 8 | 32.7 | 23.9 | 20.4 | 18.8 | 24.0 |
| order 12 | 31.6 | 23.2 | 20.7 | 19.0 | 23.6 |
| order 12, each axis fitted only once | 32.4 | 24.2 | 22.6 | 21.3 | 25.1 |
| Slepian transform of 16^3 boxes, plus corrections | 42.8 | 38.0 | 34.4 | 31.7 | 36.7 |
| of 32^3 boxes | 40.5 | 33.0 | 27.1 | 22.8 | 30.8 |
| of the whole block | 35.8 | 25.0 | 18.2 | 14.3 | 23.3 |

I expected the transform to win by 8 bits. Predictors along separate axes multiply each other's gain
on rounding noise, which sets a floor near 15 bits, and a transform has no such floor. But it pays
heavily for the block's faces and 3 bits for the corrections that make it lossless. It would also
need about 80 floating-point multiplications a value, twice when encoding, and identical rounding on
every machine. It was not built.

A further predictor across axes, on the residuals, gained 0.4 to 1.2 bits in the block's interior
with 13 taps and 1.0 to 2.6 with 62. Only about half of a block is interior, and its decoding is serial
along rows. It was not built either.

## The choice

Fitted predictors, in integers, with a Rice code. Two things take it from the model's 23.6 bits to
about 22. Groups hold residuals of like size, where a group along a row mixes the large residuals at
a face with small ones. And the Rice code is within about 0.2 bits of a normal distribution's
entropy. It is laid out so that both its parts use vectors, and takes under 1 ns each way.

Settings of the real codec, as the mean over the four fields:

| setting | bits a value |
|---|---|
| order up to 12, one round of fitting | 22.55 |
| two rounds | 22.02 |
| three rounds | 21.75 |
| two rounds, order up to 8 | 22.15 |
| two rounds, order up to 16 on twice the sample | 22.31 |
| two rounds, the first held to order 7 | 21.39 |
| the same, six rounds | 21.29 |
| the same, two rounds, order up to 10 | 21.60 |
| the same, order up to 9 on half the sample | 21.75 |

The chosen one is two rounds with the first held to 7. With slightly fewer equations and a higher
price on order it gives 21.44 bits, or 0.335 of the raw size. The present figures, for real files
too, are [below](#sizes-and-speeds).

## Wrong guesses and failures

- Higher orders made things worse until the first round was held back. The first axis took a high
  order as if noise didn't matter, and later rounds only crept away from that.
- A pure sine wave took 23.7 bits. The fit saw nothing left after one axis, because it used exact
  weights where the codec stores fixed-point ones. It now rounds them first.
- I expected masked elements to do best left in place, keeping their neighbours on all axes. Packing
  the others into a row was smaller for all three masked files: 10.65 bits against 11.46, 9.53
  against 12.00, and 16.27 against 17.48. In place should still win for a smooth block with padding,
  so where either might, both are tried.
- Rewriting the conditions in the first pass over a block as masks, for the vectoriser, saved about
  1 ns a value. That pass still takes 1.5 to 2 ns when the block is not in cache and the machine is
  busy, and prefetching gained nothing there.
- Highway's library costs every process that loads it 7 ms (8.3 ms to start an empty program, against
  1.3 ms). Tarn uses only its headers.

## Making it fast without AVX-512

The figures above came from a machine with AVX-512. The benchmark machine has AVX2, which can neither
multiply 64-bit integers nor convert them to doubles, and there encoding and writing took 10 of the nightly
run's 90 core-seconds. A profile with AVX2 forced gave about 11.5 ns a value, with the block in cache:
5 in prediction, 2.4 in the first pass (which had not vectorised), and 1 each in conversion, fitting and the
Rice code. These are nanoseconds a value for the swept field, with AVX2, on a busy machine:

| step | encode | decode |
|---|---|---|
| encoding 2, block in cache | 11.5 to 13 | 7.0 to 7.8 |
| sums in doubles, conversions by shifts, one fit for a series; block from memory | 4.3 to 7.9 | 3.4 to 6.1 |
| the Rice code packs two rows at once, and takes seven unary levels without a branch | 4.6 to 7.0 | 4.3 to 6.4 |
| a series keeps its scale too, and is read once | 3.1 to 3.8 | 3.0 to 3.9 |

The Rice step is lost in that noise, and its gain was not measured alone. Sizes did not
change: 21.41 bits after 40 sweeps before, and 21.37 after, as weights now have 20 fraction bits.

Only the weighted sum moved to doubles. Values and residuals are still wrapping integers, so a prediction
that overflows costs bits and never correctness, and there is no range check. Only reasoned about:

- **Everything in doubles** saves six of 22 operations on each axis, but must prove that no residual loses a bit.
- **Fused multiplication** would save about 0.3 core-seconds, but a processor without it would have to emulate
  it exactly in order to decode.
- **Bit-packing in place of the Rice code** saves about 0.3 core-seconds and adds about 0.45 bits a value. Those
  bytes cost sockets and the disk as much.
- **Lower orders.** A tap costs 0.1 ns, and a bit about 0.4 ns in sockets and writes, so processor time alone would
  choose lower orders. They would add bytes, and the disk is the next limit.

In the nightly run a value costs 7.5 ns, where the benchmark on one core of the same machine gives 4. Loops that
touch no memory slow down as much as the others, which suggests that its 16 cores are hyperthreads of 8. We
therefore didn't fuse the remaining passes.

## Reading less than a block

A scattered read of cold data reads about 350 kB and decodes for 0.5 ms. To read less, a block would have to be
cut into boxes that decode alone, and their faces predict badly. Bits a value for one block of the field:

| box | 20 sweeps | 40 | 60 | 80 |
|---|---|---|---|---|
| 32 x 64 x 64 (whole) | 30.5 | 21.5 | 18.1 | 15.9 |
| 32 x 32 x 32 | 32.0 | 23.0 | 19.7 | 17.8 |
| 32 x 16 x 16 | 34.7 | 27.9 | 23.7 | 20.9 |
| 8 x 8 x 8 (one page, raw) | 42.7 | 39.2 | 36.9 | 35.4 |

Sixteen boxes would add a quarter to every save in order to take 0.5 ms off a rare read, so blocks stay whole. An
array that is mostly read at scattered points can be created with smaller blocks.

## Encoding what workers send each other

Encoding and decoding take 8 ns a value together and save about 5 bytes, so by arithmetic they pay only on a link
slower than 0.65 GB/s for each core. Halos are thin, and would shrink less. On one machine halos and hot copies therefore travel
raw. Between machines, where links and TLS cost more, [they are encoded](nightly-budget.md#halos-and-copies-between-machines).

## Left on the table

Where a block straddles a power of two, fixed point wastes a bit on each larger value: about 0.4 bits
a value here, by reasoning. The faces cost 1.1 to 1.8 bits a value, so larger blocks would encode
smaller.

## Sizes and speeds

`./run bench codec [FILE.nc VARIABLE]...` on one core of an idle AMD EPYC with AVX2. Sizes are fractions
of the raw size. Times are per value, the best of five passes over up to 96 MiB of blocks. The field is the
nightly run's, in blocks of 32 x 64 x 64. Files are unpacked, with NaN for missing values, and cut into blocks
of at most 1 MiB.

| data | type | size | bits a value | encode, ns | decode, ns | zstd -3 | shuffle, zstd | LZ4 |
|---|---|---|---|---|---|---|---|---|
| field, 0 sweeps | float64 | 0.765 | 48.96 | 2.8 | 2.2 | 0.897 | 0.770 | 1.004 |
| field, 20 sweeps | float64 | 0.476 | 30.45 | 4.1 | 3.9 | 0.886 | 0.710 | 1.004 |
| field, 40 sweeps | float64 | 0.334 | 21.37 | 4.0 | 3.8 | 0.886 | 0.679 | 1.004 |
| field, 60 sweeps | float64 | 0.280 | 17.95 | 4.0 | 3.9 | 0.886 | 0.668 | 1.004 |
| field, 80 sweeps | float64 | 0.248 | 15.85 | 4.0 | 3.8 | 0.886 | 0.662 | 1.004 |
| noisy differences | float64 | 0.811 | 51.89 | 2.5 | 1.9 | 0.940 | 0.837 | 1.004 |
| normal float64 | float64 | 0.869 | 55.59 | 6.0 | 5.3 | 0.958 | 0.881 | 1.004 |
| int64 counts | int64 | 0.058 | 3.73 | 1.8 | 1.9 | 0.059 | 0.061 | 0.339 |
| sparse int32 | int32 | 0.016 | 0.50 | 2.4 | 1.2 | 0.017 | 0.032 | 0.026 |
| random bits | uint64 | 1.000 | 64.00 | 1.6 | 0.8 | 1.000 | 1.000 | 1.004 |
| constant | float64 | 0.000 | 0.00 | 0.6 | 0.6 | 0.000 | 0.000 | 0.004 |
| eraint_uvz | float64 | 0.128 | 8.16 | 9.6 | 6.2 | 0.227 | 0.685 | 0.435 |
| A1B_north_america | float32 | 0.458 | 14.67 | 3.3 | 2.9 | 0.797 | 0.554 | 1.004 |
| ostia_monthly | float32 | 0.333 | 10.65 | 7.3 | 2.9 | 0.540 | 0.412 | 0.752 |
| prsn_day_CanESM5 | float32 | 0.325 | 10.41 | 3.8 | 2.6 | 0.372 | 0.386 | 0.419 |
| reduced | float32 | 0.293 | 9.39 | 26.6 | 8.4 | 0.428 | 0.484 | 0.563 |
| sub | float64 | 0.224 | 14.32 | 37.9 | 10.3 | 0.898 | 0.819 | 0.972 |
| bcsd_obs_1999 | float32 | 0.509 | 16.29 | 14.8 | 5.9 | 0.687 | 0.613 | 0.798 |

The files are ERA-Interim winds (`u`), a Met Office scenario (`air_temperature`), OSTIA sea
temperatures (`surface_temperature`), CanESM5 snowfall (`prsn`), OISST (`sst`), a small ECMWF extract
(`u`) and BCSD observations (`tas`). The last three have under 33,000 values, so the fixed cost of
fitting shows in their times.

With all 16 workers of the nightly run busy, a value takes about 7.5 ns to encode.

## What it encodes less well

- Only one value is masked. A block with a second kind of NaN or infinity uses ordered bits, which
  predict less well.
- The predictors come from the middle of the block, and suit it less if its parts differ greatly.
- Neighbours that differ by 2^51 units or more are predicted by first differences at best.
- Tails and lattices are not vectorised, so floats of mixed sizes take longer.
- Reading one element decodes its whole block.
- Repeats at a distance, as in text or a tiled pattern, are not found.

## The finer rules, as of 0.6.0

The outline and the terms are in [internals/storage](../docs/internals/storage.md).

### A predicted block

| stage | file | what it does |
|---|---|---|
| mask | `mask.cpp` | It takes out one common value, such as NaN over land, and stores its places as a bitmap. |
| scale | `scale.cpp` | It turns the values into 64-bit integers. Floats become fixed point where they can. |
| lattice | `lattice.cpp` | If the values lie near evenly spaced points, as those unpacked from int16 do, it splits them into point numbers and small offsets. |
| fit | `fit.cpp` | It chooses a linear predictor of order 0 to 12 for each axis, by least squares on a sample. |
| predict | `predictor.cpp` | It applies the predictors in turn, and keeps only their errors. |
| code | `rice.cpp` | It stores the errors with a Rice code, in groups of 32 that each have their own width. |

Fitting is costly, so a series of similar blocks reuses one fit. Every block still decodes alone, but reading one
element decodes its whole block.

### Invariants

- **Decoding gives the same bits everywhere.** A prediction is a sum of doubles in a fixed order, without fused
  multiplication, and the codec sets the floating-point modes itself.
- **Encoding may differ between machines,** because of the fit. Never compare encoded bytes in order to compare values.
- **Malformed bytes never cause a crash.** They give `kCorrupt` or wrong values, and it is the blob store that has the
  checksum.
- **A change to any stage's output needs a new version.** Tarn writes version 3. It also reads version 2, whose
  predictions are sums of integers. The blocks in `tests/codec/stored` must always decode.
