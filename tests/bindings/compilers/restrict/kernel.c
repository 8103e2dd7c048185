/* Each function returns how much the other rank has added to `level` in exchange_halos. */
#ifdef __cplusplus
#define restrict __restrict__
#endif

void exchange_halos(void);

double measure_rise(const double* restrict level) {
  const double previous_level = *level;
  exchange_halos();
  return *level - previous_level;
}

double reset_and_measure_rise(double* __restrict level) {
  *level = 5;
  exchange_halos();
  return *level - 5;
}
