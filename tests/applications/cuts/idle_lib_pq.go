// Keeps one pool, and sends a sale through it for each line of input.
package main

import (
	"bufio"
	"database/sql"
	"fmt"
	"os"

	_ "../../../examples/pqguard"
)

func main() {
	db, err := sql.Open("pqguard", os.Args[1])
	if err != nil {
		panic(err)
	}
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		_, err := db.Exec("INSERT INTO booking VALUES ($1)", lines.Text())
		fmt.Println(err)
	}
}
