/* The smallest guest that has the reference app's memory: a Multiboot kernel that fills 256 MiB as
 * that app does, and then changes one word on each of RATE random pages a second.
 *
 * Every BEAT_US of its own time it writes a byte to the debug port, so that its pause can be seen
 * from outside. With no operating system and no devices, it is the easiest guest that QEMU could move. */

#include <stdint.h>

#define PAGES (256u * 256u)
#define PAGE_WORDS 1024u
#define NOISY_WORDS 666u /* 65% */
#define BEAT_US 500u
#define DEBUG_PORT 0xe9

static volatile uint32_t *const state = (uint32_t *)(2u << 20);
static uint32_t seed = 1;
uint8_t stack[4096];

__asm__(".section .text.header, \"ax\"\n"
        ".balign 4\n"
        ".long 0x1badb002, 0, -0x1badb002\n"
        ".globl start\n"
        "start: mov $stack + 4096, %esp\n"
        "call run\n"
        ".text");

static uint32_t draw(void) {
    seed ^= seed << 13;
    seed ^= seed >> 17;
    return seed ^= seed << 5;
}

static void out(uint16_t port, uint8_t byte) { __asm__ volatile("outb %0, %1" : : "a"(byte), "Nd"(port)); }

static uint8_t in(uint16_t port) {
    uint8_t byte;
    __asm__ volatile("inb %1, %0" : "=a"(byte) : "Nd"(port));
    return byte;
}

/* The interval timer counts down at 1,193,182 Hz on every PC, which spares calibrating anything. */
static uint16_t timer(void) {
    out(0x43, 0);
    uint8_t low = in(0x40);
    return low | in(0x40) << 8;
}

void run(void) {
    for (uint32_t page = 0; page < PAGES; page++) {
        uint32_t smooth = draw();
        for (uint32_t word = 0; word < PAGE_WORDS; word++)
            state[page * PAGE_WORDS + word] = word < NOISY_WORDS ? draw() : smooth;
    }

    out(0x43, 0x34), out(0x40, 0), out(0x40, 0);
    const uint32_t beat = 1193182u / (1000000u / BEAT_US);
    uint16_t before = timer();
    for (uint32_t owed = 0;;) {
        uint16_t now = timer();
        owed += (uint16_t)(before - now);
        before = now;
        for (; owed >= beat; owed -= beat) {
            for (uint32_t write = 0; write < RATE / (1000000u / BEAT_US); write++)
                state[draw() % PAGES * PAGE_WORDS + draw() % PAGE_WORDS] ^= draw();
            out(DEBUG_PORT, '.');
        }
    }
}
