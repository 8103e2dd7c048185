# The third-party libraries and data of the flood tarball.
channels:
  - conda-forge
dependencies:
  - cairo=1
  - font-ttf-dejavu-sans-mono
  - libgdal-core=3
  - libgdal-netcdf
  - libgomp
  # Older releases overwrite the library of libsqlite.
  - sqlite>=3.40
  # The pkg-config file of cairo requires those of these packages.
  - expat
  - freetype
  - glib
  - xorg-xorgproto
  - zlib
