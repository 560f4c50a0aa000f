# What `./run test-newest` tests with. Debian's packages are the oldest that Tarn takes.
channels:
  - conda-forge
dependencies:
  - python=3.13.16  # conda-forge has no numba for 3.14 that takes NumPy 2.5.
  - bottleneck=1.6.0
  - cftime=1.6.5
  - cloudpickle=3.1.2
  - dask-core=2026.8.0
  - flox=0.11.2
  - h5netcdf=1.8.1
  - h5py=3.16.0
  - matplotlib-base=3.11.2
  - netcdf4=1.7.4
  - numba=0.68.0
  - numbagg=0.9.4
  - numpy=2.5.4
  - pandas=3.0.6
  - pip=26.2.1
  - pytest=9.1.1
  - scipy=1.18.1
  - xarray=2026.9.0
  - zarr=3.3.0
