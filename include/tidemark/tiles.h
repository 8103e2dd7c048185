/* Tiled arrays: shared floating-point arrays of which each rank declares the cells
 * that it writes, its tile, and the further cells that it reads, its halo. Tiles,
 * column strips and meshes then have one writer per page, as row strips do.
 * docs/guide/tiled-arrays.md has examples. */
#ifndef TIDEMARK_TILES_H
#define TIDEMARK_TILES_H

#include <tidemark/tidemark.h>

#ifdef __cplusplus
extern "C" {
#endif

enum { TDM_MAX_TILING_DIMENSION_COUNT = 7 };

/* A rank's part of one dimension. The tile has the cells of which the rank owns
 * every index. The halo has the other cells of which it owns or reads every index,
 * so it includes the corners. Indices count from 0. */
typedef struct tdm_tile_dimension { /* NOLINT(readability-identifier-naming) */
  size_t extent;                    /* Of the whole array. */
  /* The rank owns the indices from `begin` up to but excluding `end`, and reads
   * `halo_width` more on each side. For interleaved variables, it owns them all. */
  size_t begin;
  size_t end;
  size_t halo_width;
  int is_periodic; /* The halo continues at the other end of the dimension. */
  /* For a mesh, instead of the four members above, which must then be 0: the rank
   * owns the first `owned_count` indices, and reads the next `ghost_count`. They
   * are distinct, and in any order. */
  const size_t* indices;
  size_t owned_count;
  size_t ghost_count;
} tdm_tile_dimension;

enum tdm_tiling_flag {
  /* The first index varies fastest, instead of the last. */
  TDM_FORTRAN_ORDER = 1,
  /* An array stores only the ranges of tdm_get_stored_range, without gaps. By
   * default it has the addresses of the whole array. No dimension is periodic. */
  TDM_COMPACT = 2,
  /* Invalid operations do not trap, so they are fast, but reveal no comparison with an
   * undeclared cell. The other checks remain. */
  TDM_ALLOW_INVALID_OPERATIONS = 4,
  /* On x86-64, every access is checked, and not only the rank's first ones. It is off
   * by default, because each then takes tens of microseconds. Set it to test a
   * declaration on a small grid; see journal/decisions/tile-checks.md. */
  TDM_CHECK_ALL_ACCESSES = 8,
  /* With TDM_COMPACT, a halo_width of 0 stores the indices that 1 would. Arrays that
   * need no halo in some dimension can then have their own tiling, which sends fewer
   * cells, and still share their strides with the others. */
  TDM_RESERVE_HALO = 16
};

/* The tiles and halos of all ranks. It lasts as long as the process. */
typedef struct tdm_tiling tdm_tiling; /* NOLINT(readability-identifier-naming) */

/* Declares this rank's tile and halo in the tiling `name`. Collective: all ranks pass
 * the same extents and order, and no two tiles share a cell. A tile may be empty.
 *
 * The job's first call for `name` waits for all ranks, but changes neither the
 * barrier count nor the results of reductions. The rank must not have written shared
 * memory, contributed or released a lock since its last barrier or tdm_init_worker,
 * and a restartable rank must not have mapped a position. Later calls, also after a
 * restart or --resume, repeat the declaration and wait for no rank. After a resume with
 * another worker count, the job's first call declares new tiles. */
tdm_status tdm_declare_tiling(const char* name, size_t dimension_count,
                              const tdm_tile_dimension* dimensions, unsigned flags,
                              const tdm_tiling** tiling);

/* Stores the indices of `dimension` that the arrays of `tiling` have in this rank.
 * By default they are 0 and the extent. With TDM_COMPACT, they are those of the tile
 * and its halo, and one undeclared index on each side. For a dimension with `indices`
 * they are then 0 and their count, and the array has the order of that list. */
tdm_status tdm_get_stored_range(const tdm_tiling* tiling, size_t dimension, ptrdiff_t* begin,
                                ptrdiff_t* end);

/* Maps the tiled array `name`, whose tiles are zero at first. Not collective. The
 * elements are TDM_REAL or TDM_COMPLEX, with parts of 4 or 8 bytes. `address` is
 * that of the first stored cell, is aligned to element_size, and is valid only in
 * this rank. tdm_free_region frees the array.
 *
 * If the array is from a snapshot with another worker count, the call moves it to the
 * new tiles. It is then collective, with the requirements of tdm_declare_tiling.
 *
 * Locks and barriers order the accesses to tiles and halos as in any region. The
 * rank must not access other cells, nor halo cells that no rank owns. They are
 * inaccessible or hold a signaling NaN. The job ends, even with TDM_RETURN_ERRORS,
 * if a rank:
 * - accesses an inaccessible cell, or changes a cell outside its tile;
 * - passes such a cell, or a recognizable copy, to an output or a collective;
 * - reads one in its first accesses, which are single steps that raise SIGTRAP;
 * - stores such a NaN, or a result of it, in its tile;
 * - computes with it or compares it in any thread, which raises SIGFPE, or raises
 *   FE_INVALID after this call in a way that cannot be checked;
 * - accesses a tiled array in a thread or signal handler while it synchronizes. */
tdm_status tdm_map_tiled_array(const char* name, const tdm_tiling* tiling, int element_kind,
                               size_t element_size, void** address);

/* Every `step`th index from `begin` up to but excluding `end`. */
typedef struct tdm_slice { /* NOLINT(readability-identifier-naming) */
  size_t begin;
  size_t end;
  size_t step;
} tdm_slice;

/* Copies any cells of the tiled array at `array` to `buffer`, densely and in the
 * array's order. `slices` has one element per dimension, with the indices of the whole
 * array, or is NULL for all cells. `buffer_size` is their size in bytes. A cell that no
 * rank owns becomes NaN. It is an ordinary read: neither collective nor a
 * synchronization point. Any thread may call it, also after tdm_finalize_worker. */
tdm_status tdm_gather_cells(const void* array, const tdm_slice* slices, void* buffer,
                            size_t buffer_size);

/* The same, into this rank's tile of another tiled array with the same extents and
 * elements. To repartition, all ranks copy to an array of a new tiling. */
tdm_status tdm_copy_tiled_array(const void* source, void* destination);

#ifdef __cplusplus
}
#endif

#endif
