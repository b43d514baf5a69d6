// Fills more than its budget, takes a signal, and checks it all.
package main

import "syscall"

func main() {
	var blocks [][]byte
	for i := 0; i < 200; i++ {
		blocks = append(blocks, make([]byte, 1<<20))
		for at := 0; at < 1<<20; at += 4096 {
			blocks[i][at] = byte(i)
		}
	}
	syscall.Tgkill(syscall.Getpid(), syscall.Gettid(), syscall.SIGURG)
	for i, block := range blocks {
		for at := 0; at < 1<<20; at += 4096 {
			if block[at] != byte(i) {
				panic("a byte has changed")
			}
		}
	}
	syscall.Write(1, []byte("done\n"))
}
