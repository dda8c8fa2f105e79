// Adds an offset to the wall clock of a dynamically linked Go program, at full speed and without root.
//
// Go reads the clock through the vDSO that the auxiliary vector names, and not through libc. This library's constructor
// runs before Go's runtime, and replaces that entry by an ELF image whose only symbol is read_clock.

#include <elf.h>
#include <fcntl.h>
#include <stddef.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

#define NANOSECONDS_PER_SECOND 1000000000LL

// offset_ns maps the file that CLOCK_OFFSET_FILE names, so a step takes effect at once.
static const volatile int64_t *offset_ns;

static int read_clock(clockid_t clock_id, struct timespec *reading) {
  int result = clock_gettime(clock_id, reading);
  if (result == 0 && clock_id == CLOCK_REALTIME) {
    int64_t time_ns = reading->tv_sec * NANOSECONDS_PER_SECOND + reading->tv_nsec + *offset_ns;
    reading->tv_sec = time_ns / NANOSECONDS_PER_SECOND;
    reading->tv_nsec = time_ns % NANOSECONDS_PER_SECOND;
  }
  return result;
}

static struct vdso_image {
  Elf64_Ehdr header;
  Elf64_Phdr segments[2];
  Elf64_Dyn dynamic[5];
  Elf64_Verdef version;
  Elf64_Sym symbols[2];
  Elf64_Word hash_table[5];
  char names[32];
} image = {
    .header = {.e_phoff = offsetof(struct vdso_image, segments), .e_phentsize = sizeof(Elf64_Phdr), .e_phnum = 2},
    .segments = {{.p_type = PT_LOAD}, {.p_type = PT_DYNAMIC, .p_offset = offsetof(struct vdso_image, dynamic)}},
    .dynamic = {{DT_SYMTAB, {offsetof(struct vdso_image, symbols)}},
                {DT_HASH, {offsetof(struct vdso_image, hash_table)}},
                {DT_VERDEF, {offsetof(struct vdso_image, version)}},
                {DT_STRTAB, {offsetof(struct vdso_image, names)}}},
    .version = {.vd_flags = VER_FLG_BASE},
    .symbols = {{0}, {.st_name = 1, .st_info = ELF64_ST_INFO(STB_GLOBAL, STT_FUNC), .st_shndx = 1}},
    .hash_table = {1, 2, 1, 0, 0},  // One bucket, whose chain has only symbol 1.
#ifdef __aarch64__
    .names = "\0__kernel_clock_gettime",
#else
    .names = "\0__vdso_clock_gettime",
#endif
};

__attribute__((constructor)) static void replace_vdso(int argument_count, char **arguments, char **environment) {
  int descriptor = open(getenv("CLOCK_OFFSET_FILE"), O_RDONLY);
  offset_ns = mmap(NULL, sizeof *offset_ns, PROT_READ, MAP_SHARED, descriptor, 0);
  if (offset_ns == MAP_FAILED) {
    abort();
  }
  close(descriptor);
  image.symbols[1].st_value = (uintptr_t)read_clock - (uintptr_t)&image;
  while (*environment != NULL) {
    environment++;
  }
  for (Elf64_auxv_t *entry = (Elf64_auxv_t *)(environment + 1); entry->a_type != AT_NULL; entry++) {
    if (entry->a_type == AT_SYSINFO_EHDR) {
      entry->a_un.a_val = (uintptr_t)&image;
    }
  }
}
